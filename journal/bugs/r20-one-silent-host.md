Open. **R20: a former crew serves while the only host that knows better is down.** It takes two emptied disks in the real crew, old disks in a former one, a client that was away, and a service that keeps no position.

## How it showed
`audit/disasters.py --still --stories forgetful_crew --seed 324111`, at `2e194e7`. The former crew served from older state, and 861 outputs and effects had two values. It went on serving after
the silent host had returned with the later log, and a client of the real crew was ended as `out_of_step`.

## Cause
A recovery goes ahead while one host outside its crew is silent. A host with an empty disk answers that it knows nothing, which is taken as if it had never held the session.

## Fix
None tried yet.

## Cost
None.

## Tests
`one_host_is_down` in `audit/cases/former_crew_and_a_silent_host.py`.

## Attacks
None yet.
