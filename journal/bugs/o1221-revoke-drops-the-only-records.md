Fixed. **O1221: `revoke station` drops the only records while the other station is down, and a closed session serves beside its copy.**

- **Promise.** A close is final, and only one copy runs. docs/stations.md says that `revoke` refuses a station that is still being copied (O903).
- **Trigger.** Both stations record a forced close of a frozen crew, and a copy is restored. farm/1 is down for a new disk. `revoke station farm/2` exits with 0 although farm/2 answers. farm/1 starts empty, and the crew returns.
- **Harm.** The closed session acknowledges inputs and makes effects beside its copy. Nobody was warned, or accepted a loss.
- **Cause.** `is_being_copied` compares the others' best answer with `Some(false)`, so no answer at all counts as copied. farm/1 is then alone, counts as current, and is refilled by the closed crew.
- **Runs.** 4 of 4. Three took 25 s, and one 62 s for a reason that was not found. The control always passed.

Found by the tester of the stations' and commands' fixes.

## Fix
`revoke station` needs two positive answers: the station's own, and another's that it has copied the records. `--will-never-run` stands in for the first, and `--discard-records` for the second.
`cluster apply` could revoke a station through an edit of `revoked.stations`, with no check at all. It now refuses that.

## Cost
Revoking a dead station needs a flag. It needs both if the site's other stations cannot show that they have its records.

## Test
`audit/cases/run O1221`.
