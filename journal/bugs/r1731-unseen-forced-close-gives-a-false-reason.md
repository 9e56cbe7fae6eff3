Open. **R1731: in one seed of the simulator, a client of a session that was closed by force is told that too few disks are left.** That breaks promise 7. No loss was reported.

Found by the lead, in [the last sweep](../simulator-excuses.md#the-last-sweep). It has not been shown on real processes.

## Cause
By the trace, and not proved. The whole crew is killed 45 ms after the forced close, which only the source has stored. That host is then out of range, and one voter returns on an old disk.
The third voter finds too few disks. [R1525's fix](r1525-storm-gives-a-false-reason.md) needs it to see a tombstone. No fix has been tried.

The seed passes on the build before that fix, but every change redraws a seed's faults, so that does not show that the bug is new.

## Test
`a_forced_close_that_only_a_distant_host_has_gives_no_false_reason` is expected to fail. `statite sim --seed 1709007173 --trace` shows the run.
