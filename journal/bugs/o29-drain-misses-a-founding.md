Fixed. **O29: a drain said that a host might be stopped, and a restore then founded its session there.** With two such hosts, stopping them stopped the session, and wiping them would have lost it.

## How it showed
Found by a tester of the operator's tools.

`audit/cases/configuration/drain_misses_a_founding.py` drains two hosts while a restore uploads its base to them.

## Cause
A host checked that it was not draining only when it was reserved. A drain does not see reservations.

## Fix
A draining host neither renews a reservation nor founds on one. A restore renews once more after its upload, so it passes over such a host and takes another.

## Cost
That restore uploads its base again.

## Tests
The first case, which failed with "stopping the drained hosts stopped the session", and `a_host_that_has_begun_to_drain_founds_nothing_although_it_was_reserved`.

## Attacks
Eight drains each raced three creations on real hosts, and no drained host was left with a copy. The rest was only read, for an invitation that was accepted just before the drain. Such a host joins as a learner that says it is draining, and is dropped for having no base, so it never votes.
