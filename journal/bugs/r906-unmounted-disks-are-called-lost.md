Fixed. **R906: A final `lost` for intact data.**

**Promise:** Q7, Q50. Q24 does allow `lost` when two disks are gone.

**Faults needed:** a power cut, after which two hosts start before the disk with both of their directories is mounted.

**Harm:** within 3 s the client gets `lost` with `can_reopen: false`, and stops with its unsent inputs. Once the disks are mounted the session serves with all its data. Three such hosts give the reversible `suspended`.

**Cause** (by reading, unless it says otherwise): `crates/host/src/directories.rs:64,99` notices only one directory missing; `crates/protocol/src/node/recovery.rs:333-337`.

**Runs at 193c9407:** 5 of 5. Controls (one host, all three) passed 5 of 5.

Found by a review of the code and the journal, and then reproduced.

## Fix
A host that finds too few logs tells clients `suspended`, which can reopen, and says why. Operators still see `lost`. Clients are ended once the session is closed (R340).

So does a crew that has whole logs and no readable base anywhere (`source/loss.rs`), since a base could yet return there too. `lost` is left for a client that saw something which an operator has given up.

## Cost
A client of a session that really is lost keeps trying until an operator closes it.

## Test
`audit/cases/run unmounted_disks_are_called_lost`. Line numbers above are those of `193c9407`.
Also `knowing_nothing_is_no_vote_for_an_old_log`, which demanded the final refusal and now demands this one. `every_base_reads_wrongly_for_a_while` has the second form.

## Is the changed test as strict?
A model that had not written it compared it with the earlier one. It was not, since a final `lost` could have followed the first refusal unseen. The story now runs on for 10 s, and demands no service, no final refusal, and `lost` for the operator.

`every_base_is_corrupt:on_every_host` demanded the final `lost`, which is this bug. It now demands `suspended` within the same time, `lost` for the operator, and an ending once the session is closed.
