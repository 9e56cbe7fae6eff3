Fixed. **H4: host calls escaped a turn's time limit**, and the turn outlived its session. A copy that had diverged could loop for as long as it was kept.

## How it showed
Found by the independent review of `171906a`.

`turn_escapes_its_limit.py`: 200 calls of `asset_read` in a row, each with a name of 48 MiB, ran for seconds under a limit of 250 ms. A longer turn still used a core after its session was closed.

## Cause
Engines look at the limit, and at whether the copy has been discarded, only on entering a function or a loop. A function can hold a million host calls with neither between them.
A long call was also charged at most 100 ms. Replay had no limit at all.

## Fix
The loader puts a call of an empty function after every host call, bulk memory instruction and `memory.grow`, so every engine checks there, and no host call can forget to. Indirect calls get one if a table could hold
a host call. A check is charged for all the ticks since the last. An empty loop was tried first, but with 20,000 of them the script's module was no longer admitted.

On hosts, replay may take 30 times a turn's limit, or 1,000 times on the interpreter. The copy then counts as diverged and is rebuilt. The host may only have been slow, so each divergence doubles its allowance, and a
legal turn is always replayed in the end. `statite replay` and `session restore` still have no limit.

Only host calls were shown to escape: a test with `memory.fill` alone passed without the fix. One call is not interrupted. The longest scans 4 GiB.

## Cost
A call after each of those instructions. It has not been measured.

## Tests
`host_calls_and_bulk_instructions_do_not_escape_the_time_limit` and `replay_ends_at_the_limit_that_its_host_chooses`, in `membrane/tests/containment.rs`, and `a_call_that_lasts_for_many_ticks_is_charged_in_full`.
`a_turn_of_long_host_calls_fails_at_its_time_limit`, in `host/tests/containment.rs`, serves another session too. The script now prints that the turn failed at its time limit.

## Attacks
The first script was run on a release build, and the turn failed at its limit. The case still fails on the unfixed build. It would have passed on a machine where the calls are not slow, and now says there that it could not be set up.
`replay_ends_at_the_limit_that_its_host_chooses` fails if the host's factor is ignored.
