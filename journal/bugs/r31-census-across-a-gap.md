Fixed. **R31: a former crew did not ask the hosts that had taken the session across a gap in the sky.** It served without some 5,600 acknowledged inputs.

## How it showed
Found by a tester of the core, with the faults of [R25](r25-real-crew-has-set.md) and 3 s with no host in range.

## Cause
The census took a session to have moved before the last of the hosts over its site had set. It can move for as long as its crew can be reached.

## Fix
The census waits for every host that was over the site until the crew went out of reach. A crew in orbit never does. There a sky of up to 64 hosts is asked whole, and in a larger one a gap extends the list to the hosts that rose next.
So in a large sky the first successors are still missed if every host over the site declined the session until it had set, and the later crew is not near the site now.

## Cost
After a long outage a recovery waits for more hosts. After a plain power cut it asks the same ones as before.

## Tests
`of_three_seconds` in `audit/cases/recovery/former_crew_before_a_gap.py` failed with "the former crew serves". `a_recovery_asks_every_host_that_rose_while_its_crew_could_be_reached` also has a successor that comes late.

## Attacks
The cases of R23 and R25 passed again.
A tester saw the case fail on the earlier code, and six power cuts in a moving sky each reopened within 0.7 s.
