Fixed. **R90: a host that started on a new disk and died within 10 s held a recovery up for good, even once it was revoked.** Nothing was lost.

## How it showed
Found by a tester of the clients, on five real hosts. After a power cut a host outside the crew ran on an empty disk for 4 s. The operator revoked it, and the session still waited for it "to hear of any hosts that have been added".

## Cause
A census keeps each host's last answer, and that one said that its host had just started. The host was never asked again.

## Fix
The 10 s are not waited for at a host that is revoked, or that the census no longer asks (`source/rivals.rs`).
Such a host still counts among the two new disks that need an operator, and whatever it has proved stands.

## Cost
None.

## Tests
`a_host_with_a_new_disk_that_dies_during_the_wait_is_not_waited_for_once_it_is_revoked` fails without the fix. The tester's own case now passes. No test has the sky drop such a host.

## Attacks
A tester revoked a real voter that had died 3 s after starting on a new disk, and the session came back whole.
The first fix did not count a revoked host at all. A tester showed that revoking one of two hosts with new disks then let a former crew serve. The crew now logs each new disk that it waits for, and counts it once its host is revoked:
see the story in [R87](r87-revoked-voter-blocks-a-recovery.md#attacks).
