# Runs the steps of .ci/run, each in a process of its own with a log of its own, and reports on them.

LOGS=out/ci
# How test runners, compilers and linters name what failed.
FAILURE_LINES='^test .* FAILED$|^FAILED|^FAIL:|^ERROR:|^ *not ok |^error|^Error|^E: |^Diff in |:[0-9]+: |\): error '

# Usage: step NAME [WRAPPER...]. Returns the step's status.
step() {
  local name=$1 began=$SECONDS verdict=ok
  shift
  echo "== $name starts at $began s"
  # Linux shares the cores fairly between sessions, so a step with many threads cannot starve one with few.
  # The shell makes what it starts in the background ignore Ctrl-C, and `nohup` does so for SIGHUP. Some tests send those.
  setsid --wait env --default-signal=HUP,INT,QUIT "$@" bash .ci/run --only "$name" >"$LOGS/$name.log" 2>&1 </dev/null &
  echo $! >"$STATE/$name.pid"
  wait $! || verdict=FAILED
  rm "$STATE/$name.pid"
  [ ! -e "$STATE/stopped" ] || exit 1
  echo "$name $verdict $began $((SECONDS - began))" >>"$STATE/results"
  echo "== $name: $verdict" | flock "$STATE" cat - "$LOGS/$name.log"
  [ $verdict = ok ]
}

has_passed() { grep -q "^$1 ok " "$STATE/results"; }

# Usage: claim_cores COUNT. Confines this run to cores that no other run uses until it ends.
claim_cores() {
  local cores
  # Steps do not inherit a coprocess's pipes, so nothing that they leave behind keeps the claim.
  coproc CLAIM { exec python3 -B .ci/cores.py /tmp "$1"; }
  disown
  read -r cores <&"${CLAIM[0]}" || exit
  taskset --cpu-list --pid "$cores" $$ >/dev/null
}

begin() {
  STATE=$(mktemp -d)
  mkdir -p $LOGS
  touch "$STATE/results"
  trap 'rm -r "$STATE"' EXIT
  trap stop INT TERM HUP
}

stop() {
  touch "$STATE/stopped"
  for pid in $(cat "$STATE"/*.pid); do kill -- "-$pid"; done
  wait
  exit 1
}

# Usage: report NAME... Fails unless each of these has run and passed.
report() {
  local name failed=()
  printf '\n%-11s %-7s %8s %8s\n' step verdict start took
  sort -k3,3n "$STATE/results" | xargs -L1 printf '%-11s %-7s %6s s %6s s\n'
  for name; do
    has_passed "$name" && continue
    failed+=("$name")
    if grep -q "^$name " "$STATE/results"; then
      printf '\n%s failed. From %s:\n' "$name" "$LOGS/$name.log"
      { grep -aE -m 40 "$FAILURE_LINES" "$LOGS/$name.log" || tail -n 10 "$LOGS/$name.log"; } | cut -c-300 | sed 's/^/  /'
    else
      printf '\n%s did not run.\n' "$name"
    fi
  done
  printf '\nThe run took %s s. Steps that did not pass: %s\n' $SECONDS "${failed[*]:-none}"
  [ ${#failed[@]} -eq 0 ]
}
