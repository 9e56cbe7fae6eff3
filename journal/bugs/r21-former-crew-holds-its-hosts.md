Open. **R21: a former crew keeps its hosts from the real one.** One that re-forms while the real crew is out of reach serves nobody, but it never dissolves, and the session cannot move to its hosts.

## How it showed
`audit/disasters.py --still --stories hidden_crew`, seeds 324100 and 324101, at `2e194e7`. With every host back, `session show` listed two sources, and `session move --to` failed for all of 30 s.

## Cause
Not traced.

## Fix
None tried yet.

## Cost
None.

## Tests
`holds_its_hosts` in `audit/cases/former_crew_and_a_silent_host.py`.

## Attacks
None yet.
