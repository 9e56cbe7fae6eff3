Fixed. **H24: `session resume` and `host drain` went on for seconds after their `--wait`.**

## How it showed

Found by a tester of the fix of [H14](h14-waits-that-overrun.md). With two hosts frozen, a wait of 1 s took 3.0 s for a resumption and 2.5 s for a drain. A drain whose own host froze took 7.1 s for a wait of 3 s.

## Cause

Both began with a survey that waited for every host, and did not count it. A resumption then gave the whole wait to each of two steps, and 20 s to taking ownership. A drain's calls had their usual timeout.

## Fix

The first survey counts, and a host that takes half of the wait to answer it is silent, as for a close. A resumption treats a silent host as one that may hold anything, so that only costs a refusal.
All its steps share one end (`Operator::end_after`), and an inner wait can no longer outlast an outer one. A drain's later calls end 0.5 s after its wait.

Two things are still waited for in full, since the command could not act without them: a survey that shows no live member of the session, and the drained host's first answer.

## Cost

With a short `--wait`, a slow host may be taken for a silent one. A resumption that runs out of time while it takes ownership must be repeated.

## Tests

`resume`, `drain_beside_frozen_hosts` and `drain_of_a_host_that_freezes` in `audit/cases/tools/commands_overrun_their_wait.py`, which gave the times above without the fix. The first two now take 1.0 s.

## Attacks

With `--wait 0s`, taking a state back from a closed copy took a tester five attempts, where it used to take one. None of them named that copy's inputs, which is fixed under [O58](o58-restore-hides-a-copys-inputs.md).
