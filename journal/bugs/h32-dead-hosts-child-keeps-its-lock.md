Open. **H32: a host that is killed as it starts a compiler can refuse to start again.** It exits with `cannot lock`, and starts at a later try. Nothing is lost.

## How it showed
Found by the check of the promises, in seed 717036 of `audit/everything.py`, at a load average of over 290. `0a8102b` does the same in the case below.

## Cause
Until its `exec`, a child shares the host's open files, and so the lock on its directories. It can outlive the host, and the next host asks for that lock only once.
The case shows that this is enough. That it was the cause in the seeded run is an inference.

## Fix
None has been tried. The host could wait a few seconds for the lock.

## Cost
None yet.

## Tests
`before_it_has_become_the_compiler` in `audit/cases/dead_hosts_child_keeps_its_lock.py` failed in every run. It must catch the child within a moment, so it decides nothing.

## Attacks
None yet.
