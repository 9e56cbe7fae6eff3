Open. **T3: a source that is too slow counts as catching up for 60 s.** Inputs wait for over 30 s, with no handover and no refusal.

## How it showed
A session is moved to a host that interprets, and a second later its inputs rise to twice what that host can run. Two faster hosts are in range
throughout. It fits the waits of 17 s in `slow-sky.toml`.

## Cause
A source whose load rises within 3 s of its taking over is taken to be working off a backlog, and is not judged for up to 60 s
(`crates/protocol/src/source/review.rs` and `load.rs`).

## Fix
None has been tried. Left to try: end the excuse once the backlog is seen to grow.

## Cost
None.

## Tests
`audit/cases/run slow_source_is_excused`, expected to fail. At `171906a` the session stayed on the slow host for 61 s, and an input waited 40.6 s. Its
control, in which the load rises 5 s after the move, passes.

## Attacks
None yet.
