#!/bin/bash
# Runs four cells of four full sessions on one machine of 32 cores, each lab on 8 of its own. They share one disk.
# Sixteen sessions get 16/260 of each link, as in fleet-cells-10.toml, and twice that because the sky is twice as fast.
#
#     benches/four-cells.sh STATITE OUT [more options of `statite run`]
set -u
statite=$1 out=$2
shift 2
STATITE_FLEET_SECRET=$(head -c 32 /dev/urandom | base64)
export STATITE_FLEET_SECRET
mix='mix={video=0.1,busy=0.05,heavy=0.05}'
mkdir -p "$out"
for n in 0 1 2 3; do
    taskset -c $((8 * n))-$((8 * n + 7)) "$statite" run "$(dirname "$0")/../scenarios/fleet-cells-10.toml" \
        --machines 127.0.0.1:7420,127.0.0.1:7423,127.0.0.1:7426,127.0.0.1:7429 --machine $n --out "$out/$n" \
        --duration 3m --set sky.speedup=2 --set sky.link_mbit=310 --set lab.setup=15s --set fleet.bare_path_lead=15s \
        --set "sessions=[{site='hornsea',count=8,$mix},{site='dogger-bank',count=4,$mix},{site='gemini',count=4,$mix}]" \
        --set "faults=[{kind='drain',target='plane',session='hornsea-1',at='60s',for='60s'}]" \
        --set expect.handovers=30 "$@" >"$out/$n.log" 2>&1 &
done
wait
"$statite" report "$out"/[0-3] --out "$out/all" || { tail -n 4 "$out/0.log"; exit 1; }
