# `.ci/run quick`, which checks what a change touches. touched.py says what that is.

QUICK_CORES=8
QUICK_CASES_S=100

# `--package` would choose other features, and compile Wasmtime again. So Cargo starts all tests, through a filter.
step_quick_test() {
  PROMTOOL=promtool cargo test --locked --no-fail-fast --tests --config "target.'cfg(all())'.runner = '.ci/if-touched'"
}

step_quick_cases() { STATITE=$WORK/statite exec audit/cases/run --only deciding --within $QUICK_CASES_S $TOUCHED_CASES; }

is_wanted() { [[ " ${wanted[*]} " == *" $1 "* ]]; }

steps_if_wanted() { for name; do ! is_wanted "$name" || step "$name"; done; }

# Usage: run_quick BASE. It leaves the steps that must pass in `wanted`.
run_quick() {
  local touched
  touched=$(python3 -B .ci/touched.py "$1") || exit 2
  { read -ra wanted; read -r TOUCHED_PACKAGES; read -r TOUCHED_CASES; } <<<"$touched"
  export TOUCHED_PACKAGES TOUCHED_CASES
  printf 'Steps: %s\nPackages: %s\nCases: %s\n' "${wanted[*]}" "${TOUCHED_PACKAGES:-none}" "${TOUCHED_CASES:-none}"
  wanted+=(languages tools)
  if is_wanted quick_test || is_wanted quick_cases || is_wanted browser; then wanted+=(build); fi
  if is_wanted quick_cases; then wanted+=(released); fi
  claim_cores $QUICK_CORES

  step languages
  steps_if_wanted build &
  local others=($!)
  steps_if_wanted clippy released &
  others+=($!)
  steps_if_wanted tools fmt tables planted lint deny alerts audit
  wait "${others[@]}"
  if ! is_wanted build || has_passed build; then steps_if_wanted quick_test examples browser reference quick_cases; fi
}
