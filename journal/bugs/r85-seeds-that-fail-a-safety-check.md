Fixed. **R85: after a restart, a member deleted its older state in favour of a base that it had not read.** If every such base had rotted, the last state that could be rebuilt was gone.

## How it showed
Found by the simulator at `ead0193`. It ran 17,000 plain seeds from each of 120000000, 120100000 and 120200000, and as many harsh ones from 35,000 further on. Twenty failed.

In 120103189 a host came back with an old disk, and kept that log beside a new one until a base had come. The power failed just after one had, and every host's bases rotted.
The recovered crew then deleted the old log, which was all that a save could still have used.

The other seeds have other causes.

| Seeds | Failure |
|---|---|
| 120245340, harsh | The check was wrong: [K10](k10-check-asks-a-service-that-cannot-say.md) |
| 120206110 | A false reason: [R88](r88-recovering-after-a-pause.md) |
| 120209838 | A wait for an operator: [R91](r91-base-ahead-of-a-shortened-log.md) |
| 120242814, harsh | Another: [R92](r92-uncommitted-entries-keep-a-host-out.md) |
| 120005361, 120005780, 120006528, 120008898, 120014752, 120115002 and 120204891; harsh 120035306, 120038470, 120041084, 120044569, 120135510, 120238799, 120240221 and 120244380 | Limits on service, as in [T5](t5-failing-seeds.md) |

## Cause
A base that was found at a start counted as held once the log reached it. `Member::meet_requirements` then deleted older bases and former logs, and trimmed the log, while the base was still being loaded or waiting to be.

## Fix
Nothing is deleted in favour of such a base until a copy has been built from it, or a newer one has been stored (`Bases::checked`). If it is corrupt, the member builds from the older one.
A full disk does not wait for that, if another member can send it a base.

At first a member could then never get a copy if both bases had rotted (harsh seed 132050955). It doubted only one base at a time, so it tried each in turn for ever. It now remembers every base that has failed.

## Cost
After a restart, an older base and the log after it stay until the newer one has been loaded. No format changes.

## Tests
`a_base_that_has_not_been_read_since_a_restart_replaces_no_older_state` failed with "the last sound state was deleted". With the fix, the session serves again from the older bases. The seed draws the same faults, and passes.
`a_member_whose_two_bases_have_both_rotted_fetches_another` failed with the first fix alone.

## Attacks
Its author ran fresh simulator seeds, plain and harsh, which found the fault above.
A tester put an older base back beside the newest on a real host, flipped a bit in every base of two hosts, and cut the power. The session came back whole, and each host had one base after 15 s of load.
