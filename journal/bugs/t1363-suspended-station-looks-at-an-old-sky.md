Fixed. **T1363: a station whose machine had been suspended looked for hosts in the sky of an earlier time.**

Found by a developer, by reading. No real machine was suspended to show it.

## Cause
The sky's time and the time on which clocks agree were carried forward on `CLOCK_MONOTONIC`, which stands still in a suspension. The station would have dialled hosts that had set, so none could correct it.
Terminals, clients and hosts carried the same two times, and so also took expired credentials for valid until other clocks had overruled theirs.

## Fix
Both times, and the station's own, add the difference between `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC`.

## Cost
Two more readings of a clock each time.

## Tests
`the_sky_moves_on_while_the_machine_is_suspended` and `the_agreed_time_counts_a_suspension_once`. They are given the length of the suspension.
