Fixed. **O927: the upgrade from `bf8c219` changed WASI under running commands.**

Found by the tester of the operator's tools. One that polled its output with `POLLIN | POLLOUT` failed every input. One that closed a stream over its output went mute.

## Cause
A revision on the tape protects only the replay of old turns. New turns of an old program get the new rules.

## Fix
A poll fails only for a descriptor that is not open, as the manual says.

Ignoring the close for everyone would undo [O158](o158-conformance.md). But the data of `bf8c219` and earlier is converted, so the conversion now marks each base and each start.
A close fails for a marked app as it always did. The mark is in no digest and only recording reads it, so a copy without it still replays the same.

Directories that `193c9407` or `662efd6b` has already converted have no mark, and keep the rules that they have had since. A save is converted afresh each time.

## Cost
None.

## Tests
`audit/cases/run O927`, from directories and saves that `bf8c219` wrote.

## Is the changed test as strict?
A model that had not written it compared it with the earlier one. It was not, since it only restored a save. Each function now first restarts hosts on that release's directories, as [O926](o926-upgrade-drops-effects-of-a-lax-address.md) does, and brings its client back.
