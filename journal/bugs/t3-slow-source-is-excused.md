Fixed. **T3: a source that was too slow counted as catching up for 60 s.** Inputs waited for over 30 s, with no handover and no refusal.

## How it showed
Found by the independent review of `171906a`.

A session is moved to a host that interprets, and a second later its inputs rise to twice what that host can run. Two faster hosts are in range
throughout. It fits the waits of 17 s in `slow-sky.toml`.

## Cause
After an outage, clients keep a new source's queue full from their own backlog, so a queue that does not shrink proves nothing. A source whose load rose within 3 s of its taking
over looked the same, and was not judged for up to 60 s (`source/load.rs`).

## Fix
A hello says how many inputs its client has waiting. A backlog from an outage only shrinks, so the excuse ends once that number has grown by a tenth.
The source's own queue would not do: with large inputs it is full within a second, and stays level however far the client falls behind.

A headset's inputs beyond its terminal's window of 8 MiB are not counted. A source that inherits more than that, and is also too slow, is still excused for 60 s.

## Cost
A field in `Hello`.

## Tests
- The story `a_new_source_that_cannot_keep_up_with_a_rise_in_load_is_passed_over`, with small and large inputs. Without the fix: "1045 inputs of 5 bytes wait".
- The first case, `audit/cases/run slow_source_is_excused`, passes. At `171906a` the session stayed on the slow host for 61 s, and an input waited 40.6 s.
- `slow-sky.toml` has not been run again.

## Attacks
The load was also raised at the move, and 2.7 s after it. Both passed. By reading, a client whose buffer fills within 2.3 s of the move hides the growth in the same way as an inherited backlog does. Behind a terminal that takes over 3 MB a second more than the source runs.
