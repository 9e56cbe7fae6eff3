Fixed. **H32: a host that was killed as it started a compiler could refuse to start again.** It exited with `cannot lock`, and started at a later try. Nothing was lost.

## How it showed
Found by the check of the promises, in seed 717036 of `audit/everything.py`, at a load average of over 290. `0a8102b` does the same in the case below.

## Cause
Until its `exec`, a child shares the host's open files, and so the lock on its directories. It can outlive the host, and the next host asks for that lock only once.
The case shows that this is enough. That it was the cause in the seeded run is an inference.

## Fix
A host waits up to 5 s for the lock.

## Cost
A second host on the same directory is refused 5 s later.

## Tests
`before_it_has_become_the_compiler` in `audit/cases/disks/dead_hosts_child_keeps_its_lock.py` failed in every run without the fix. A preloaded library holds the child on its side of the `exec`.
`while_another_process_has_the_lock` needs no race, and failed too.

## Attacks
A tester started a second host on a running one's directories. It was refused after 5 s and the session served on, and another took over when the first was killed during its wait.
