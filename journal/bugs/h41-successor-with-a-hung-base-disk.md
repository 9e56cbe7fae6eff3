Fixed. **H41: a successor whose disk for bases hung was never given up.** Once the source had set, the session was refused, with a healthy host idle in range. Nothing was lost.

## How it showed
A tester saw it once. It was shown again with the sky of [H9](h9-full-base-disk-unnoticed.md), by holding up the syncs of the next two hosts' bases: nothing was served from 5 s to 35 s after the source had set.

## Cause
Such a host answers, and its log keeps up. A learner may wait long for a base, so only a voter is given up for that. The host itself drained only for an error.

## Fix
A host drains while [a call to its bases' disk has hung](h40-hung-disk-is-called-healthy.md) for 10 s. Sources then pass it over, and it accepts no session.
Unlike one whose disk is full or failing, it gives up no old state to make room, since that would not end a hang.

## Cost
Each such host that is tried delays the choice of a successor by 10 s. A disk that works, but takes over 10 s for one call, sends its host's sessions away.

## Tests
`audit/cases/run H41` failed without the fix.

## Attacks
Its author's ran on real hosts for 32 s each: the bases' disks of all three hosts hung, or of two among five, or of the only host in range, or both disks of one host. No client was refused, and every host was healthy afterwards.
In an earlier form of the case the disks hung before `session create`, which then took a minute, with the fix as without it. It waits for each host that it has sent the app to.
A tester froze hosts for 12 s while they were writing logs and bases. None took that for a hung disk.
