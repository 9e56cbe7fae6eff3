Partly fixed. **O927: the upgrade from `bf8c219` changed WASI under running commands.**

Found by the tester of the operator's tools. One that polled its output with `POLLIN | POLLOUT` failed every input. One that closed a stream over its output went mute.

## Cause
A revision on the tape protects only the replay of old turns. New turns of an old program get the new rules.

## Fix
A poll fails only for a descriptor that is not open, as the manual says.

The close is still open. Ignoring it for everyone would undo [O158](o158-conformance.md), and no stored state says under which release a session began.
Two more ways were considered, and not built. Marking new sessions as strict would change WASI under the sessions of `193c9407` instead. Noting an ignored close during replay would make copies differ, since one that starts from a later base never sees it.

## Cost
None.

## Tests
`audit/cases/run O927`, from directories and saves that `bf8c219` wrote. The close is marked as expected to fail.

## Is the changed test as strict?
A model that had not written it compared it with the earlier one. It was not, since it only restored a save. Each function now first restarts hosts on that release's directories, as [O926](o926-upgrade-drops-effects-of-a-lax-address.md) does, and brings its client back.
