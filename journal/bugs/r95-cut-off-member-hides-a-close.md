Open. **R95: a member that is cut off from its crew keeps clients from hearing that the session is closed.** They are told `unreachable`, and keep trying for as long as the cut lasts. Nothing is lost.
[R83's fix](r83-given-up-close-ends-clients.md) brought this in. It is kept, since R83 ended the clients of a running session for good.

## How it showed
Found by a tester of that fix. A follower was cut off from the other hosts, but not from the terminal. The session was closed, and the others deleted it.
A new client, and one that had been away, were told `unreachable` after 1.8 s, and no more. In one run that lasted 45 s, and `closed` came 0.1 s after the cut was mended. The build before the fix says `closed` within 0.1 s.

## Cause
A client believes a tombstone only if no host has answered as a member in the last second (`client/end_reports.rs`). A tombstone's answer does not say which recovery its crew had, so a member of the closed crew looks like one of a crew that was resumed from backups.

## Fix
None has been built. A limit on the wait would bring R83 back for a resumed crew of which only one host is in reach. The tombstone's answer would have to name its recovery, which changes the protocol.

## Cost
None.

## Tests
`from_a_new_client` in `audit/cases/cut_off_member_hides_a_close.py` is expected to fail, and passes on the build before R83's fix. Its `control` has no cut.

## Attacks
A client that was connected at the close, or that connected just after it, was told `closed`. So was every client if the follower was frozen, or was down during the close and started again, even while cut off.
