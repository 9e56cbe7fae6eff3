Fixed. **H1130: a host whose machine had been suspended kept its leases.** It could have emitted and called a service beside its successor. It also went on serving operators without comparing versions.

Found by a developer, by reading. No real machine was suspended to show it.

## Cause
Leases and the check for a freeze used `Instant`. On Linux that is `CLOCK_MONOTONIC`, which stands still in a suspension.

## Fix
The host's clock also follows `CLOCK_BOOTTIME`. The protocol, the lease on each request to a service, and the check for a freeze all read that clock.
A pause that a hypervisor hides from both clocks stays outside the fault model.

## Cost
One more reading of a clock each time.

## Tests
`a_lease_runs_out_while_the_machine_is_suspended` and `a_suspension_counts_as_a_freeze`. They move the clock's origin in `CLOCK_BOOTTIME` alone.
