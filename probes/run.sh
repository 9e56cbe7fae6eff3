#!/bin/bash
# run.sh STEP... Each call does the next step. A step is shell text; farm NAME SECONDS SWITCHES [ARGS] is the usual one.
cd "$(dirname "$0")/.."; S=${S:-target/release/statite}
farm() { n=$1 d=$2; rm -f /dev/shm/statite-x-*; for x in ${3//,/ }; do touch /dev/shm/statite-x-$x; done; echo "$n [$3]"; shift 3
  : > /dev/shm/statite-probes; grep -E 'pgmajfault|compact_stall|thp_fault_alloc' /proc/vmstat > /tmp/vm0
  $S run ${SCENARIO:-scenarios/farm.toml} --duration ${d}s --seed $RANDOM --out /tmp/$n "$@" > /tmp/$n.log 2>&1
  mv /dev/shm/statite-probes /tmp/$n.probes
  grep -E 'pgmajfault|compact_stall|thp_fault_alloc' /proc/vmstat | paste - /tmp/vm0 | true
  python3 probes/late.py /tmp/$n.probes /tmp/$n ${WORST:-10} || tail -8 /tmp/$n.log; }
trace() { (sleep $1; python3 probes/waits.py record $2 /dev/shm/t.data) & }
why() { python3 probes/why.py /dev/shm/t.data /tmp/$1.probes 2>&1; }
profile() { (sleep $1; t=$(top -bH -n2 -d1 -w200 | awk '/^top/{k++} k==2 && $12=="live" {print $1; exit}'); perf record -q -F 5000 -e cpu-clock -t $t -o /dev/shm/p.data -- sleep 6) & }
symbols() { perf report -i /dev/shm/p.data --stdio -n --sort dso 2>/dev/null | grep -v '^#' | head -3 | tr -s ' '
  perf report -i /dev/shm/p.data --stdio --sort sym 2>/dev/null | grep -v '^#' | sed -E 's/statite_//g; s/\[.\] //; s/[a-z_0-9]+::([a-z_0-9]+::)+/:/g; s/ +-  *- *$//' | tr -s ' ' | cut -c1-52 | head -$1
  perf report -i /dev/shm/p.data --stdio --sort sym 2>/dev/null | grep -v '^#' | awk '{k=$3; sub(/^</,"",k); sub(/::.*/,"",k); if ($2=="[k]") k="kernel"; else if ($3 !~ /::/) k="c"; s[k]+=$1} END{for(k in s) if (s[k]>1.5) printf "%s %.0f, ", k, s[k]}'; }
headsets() { rm -f /dev/shm/statite-x-*; for x in ${1//,/ }; do touch /dev/shm/statite-x-$x; done; bash probes/headsets.sh; }
demo() { SCENARIO=scenarios/demo.toml S="taskset -c 0-3 target/release/statite" farm "$@"; grep -A1 BROKEN /tmp/$1.log | cut -c1-120 | head -8; }
report() { python3 probes/waits.py report /dev/shm/t.data 14; }
i=$(( $(cat /tmp/step 2>/dev/null || echo 0) + 1 )); echo $i > /tmp/step
eval "${!i}"; wait; true
