Fixed. **R95: a member that was cut off from its crew kept clients from hearing that the session was closed.** They were told `unreachable` for as long as the cut lasted. Nothing was lost.
[R83's first fix](r83-given-up-close-ends-clients.md) brought this in.

## How it showed
Found by a tester of that fix. A follower was cut off from the other hosts, but not from the terminal. The session was closed, and the others deleted it.
A new client, and one that had been away, were told `unreachable` after 1.8 s, and no more. In one run that lasted 45 s, and `closed` came 0.1 s after the cut was mended. The build before the fix says `closed` within 0.1 s.

## Cause
A client believed a tombstone only if no host had answered as a member in the last second. A tombstone's answer does not say which recovery its crew had, so a member of the closed crew looks like one of a crew that was resumed from backups.

## Fix
[A close is now final](../endings-at-stations.md), so the wait is deleted, and a client believes the first tombstone. While a close could be given up, a limit on the wait would have brought R83 back.

## Cost
None.

## Tests
`from_a_new_client` in `audit/cases/closing/cut_off_member_hides_a_close.py` failed without the fix. Its `control` has no cut.

## Attacks
A client that was connected at the close, or that connected just after it, was told `closed`. So was every client if the follower was frozen, or was down during the close and started again, even while cut off.
