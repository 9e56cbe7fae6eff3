Open. **O1221: `revoke station` drops the only records while the other station is down, and a closed session serves beside its copy.**

- **Promise.** A close is final, and only one copy runs. docs/stations.md says that `revoke` refuses a station that is still being copied (O903).
- **Trigger.** Both stations record a forced close of a frozen crew, and a copy is restored. farm/1 is down for a new disk. `revoke station farm/2` exits with 0 although farm/2 answers. farm/1 starts empty, and the crew returns.
- **Harm.** The closed session acknowledges inputs and makes effects beside its copy. Nobody was warned, or accepted a loss.
- **Cause.** `is_being_copied` compares the others' best answer with `Some(false)`, so no answer at all counts as copied. farm/1 is then alone, counts as current, and is refilled by the closed crew.
- **Runs.** 4 of 4. Three took 25 s, and one 62 s for a reason that was not found. The control always passed.

Found by the tester of the stations' and commands' fixes.

    audit/cases/run revoke_drops_the_only_records
