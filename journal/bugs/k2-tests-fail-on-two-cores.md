Fixed. **K2: `cargo test` failed on two cores.**

## How it showed
Found by the independent review of `171906a`.

Tests that run the lab exited with 2: "its reference run has not started; this machine is too busy". In the most starved runs a session "does not answer".

## Cause
A session's checker lowered its own priority before it built its reference run, which the load waits for. Beside hosts and relays on two cores, it missed the 30 s of warming up.

A session that "does not answer" was not seen again. The likely cause is that background work got 4% of a contended core ([K1](k1-tests-that-fail-by-chance.md)), which is not proved.

## Fix
A checker lowers its priority only once it has started, and only in a scenario whose times are judged.

## Cost
None.

## Tests
The tests themselves, under `taskset` on two cores of a machine that other work kept busy. At `171906a`, two of the four in `cli/tests/fleet.rs` failed with that message or status.
With this fix alone, the whole suite ran and only `far_handovers_go_through…` failed, for K1's reason.

## Attacks
Two runs of the lab, with six hosts and faults, were held to two cores of a 32-core machine whose load was over 100. Both started and passed.
At `3a21ace0` every test binary of `cargo test` was run once under `taskset` on two cores, which other work shared: the machine's load was 50 to 170. All 1,437 tests passed, in 20 minutes.
