# Run in a checkout with target/release/statite. About 5 minutes. Prints its figures last.
S=target/release/statite; O=$(mktemp -d); seed=$RANDOM
run() { n=$1; shift; $S run "$@" --seed $seed --out $O/$n > $O/$n.log 2>&1 & r=$!
  sleep 30; for p in $(pgrep -P $r -f ' station '); do top -bH -n2 -d5 -w200 -p $p | awk '/^top/{k++} k==2 && $1+0>0 && $9>4 {printf "%s %d, ", $12, $9} END{print ""}'; done > $O/$n.top; wait $r; }
run lab scenarios/farm.toml --duration 35s
run ws scenarios/farm.toml --duration 35s --set stations.websocket_share=1
run full scenarios/full-station.toml --duration 35s
for n in lab ws full; do python3 -c "
import json; r = json.load(open('$O/$n/report.json'))
print('$n', $seed, r['above_floor_ms'], r['inputs'], 'refused', r['sessions_refused'], 'station us', r['station_us_per_input'], 'hosts us', r['cost_us_per_input'])"
grep -h '^lab: l\|^lab: relay-l' $O/$n.log | tr -s ' '; cat $O/$n.top; done; grep -i 'fail' $O/full.log | head -4 | cut -c1-100
