Open. **R25: a former crew serves once the real one has set.** The real crew has all its disks, but found no successor. Old disks bring a former crew back, a client that was away confirms it, and it carries on without acknowledged inputs.

## How it showed
By a case that was aimed at what [R1's fix](r1-former-crew-forks-a-session.md) leaves out, at `7a76e2d`. The former crew served without some 2,200 acknowledged inputs, in a sky of 6 hosts and in one of 76.

## Cause
A recovery does not ask hosts that the sky puts out of reach. In a sky of over 64 hosts, it also does not ask those that are no longer near the site, if its own crew is in range.

## Fix
None tried yet. A recovery could wait for every host that has passed over the site since its log ended.

## Cost
None.

## Tests
`audit/cases/real_crew_has_set.py`.

## Attacks
None yet.
