Open. **O915: The upgrade ends a session that bf8c219 had reopened from backups.**

**Promise.** Q130; CHANGELOG.md step 3: a session that was once resumed with `--accept-loss` "may need that flag again"; Q7, Q51.

**Trigger.** Under bf8c219 a session is closed, reopened from backups with `resume --accept-loss` (allowed there, case R83), and acknowledges 30 more inputs.
Two hosts with tombstones of the given-up close stay away until the upgrade or later. (They must be away for that resume to work.)

**Harm.** When they return, the client is told `closed`, which is final. The new stations record the close, and `--accept-loss` is refused ("a close is final").
It also happens to the serving session if they return after it has reopened, or after the stations were added (once each). The data can still be saved; the id and tokens are gone.

**Cause.** The conversion keeps `loss_accepted`, but the new rules ignore a consent that the old release honoured: `crates/protocol/src/lineage.rs:114` (`has_lost_close`), `crates/protocol/src/node/clients.rs:23` (any tombstone answers any client),
and `believes_close` in `crates/protocol/src/station/refill.rs`.

**Runs.** 6 of 6. Control (the hosts return before the upgrade): 0 of 6.

**Fix to try.** A tombstone whose crew lacks a recovery with `loss_accepted` below `FIRST_GENERATION`, in converted data, is of a history that was given up. Otherwise say in CHANGELOG.md that every host must have run beside such a session first.

Found by the tester of the operator's tools.

## Test
`audit/cases/run upgrade_ends_a_reopened_session`. Line numbers above are those of `193c9407`.

The case starts from directories that `bf8c219` wrote (`audit/cases/harness/reopened_session.py`), and is expected to fail.

## Why it is still open
Changing `has_lost_close` is not enough: a host with a tombstone answers the client, and a new station believes that host,
before either has heard of the reopened crew. Both would have to doubt a converted tombstone until the other hosts have answered.

## Is the changed test as strict?
A model that had not written it compared it with the earlier one. It is: the recording has the same faults, the client resumes where it was, and the demand and the waits are unchanged.
Its mark accepted any failure to carry on, and now accepts only a client that is told `closed`.

## An attempt
In `a321bc4b`, which is kept in history, a host keeps a converted tombstone from clients and stations for 5 s after it starts. Meanwhile a former voter can show the reopened crew, and the close is then dropped.
The case and its control passed in their one run. So did a form in which the hosts with tombstones start 8 s early.

It was left out. It erases a record of a close, and has not been run against the other cases of closes or the simulator.
By reading, it cannot tell bf8c219's tombstones from later ones that lack a site, and a client or station that asks after those 5 s, before any voter has answered, still hears `closed`.
