# Checking seeded copies

## The problem
Entries have a digest of what their turns emitted, and of one 64 KiB slice of the state in every 256 turns. A sweep of 256 MiB thus takes a million turns, and an idle session never makes one. Crews change every few minutes, and each new member has its donor's state.

- After two replacements, one flipped bit was in all three copies ([O2774](bugs/o2774-flipped-bit-spreads-to-every-copy.md)).
- Two copies with a common past counted as one, for ever. So a flipped bit in the third stopped the session ([T1635](bugs/t1635-one-wrong-follower-stops-a-session.md)).

## The rule
Whenever the voters have changed, the source logs digests of its whole state, and every copy compares as it replays. Voters change one at a time, so an earlier one is still there to differ.
A copy that has passed a check had all the damage that the others had when it began. So if it differs later, two copies that parted before the check outvote it.

## Options
The times are arithmetic, at 10 GB/s for XXH3.

| Option | Outcome |
|---|---|
| One hash of the whole state in one entry | 27 ms for 256 MiB, on the source and again on its successor, at every change of crew. A planned handover pauses for less |
| The source cuts a base too, and hashes are compared | A second cut, on the host that cuts are meant to spare. It leaves nothing in the log for later copies to rely on |
| More slices in every 256 turns | Every input pays, and an idle session is still never checked |
| **A few slices in each entry, until the state is covered** | 256 KiB beside events, which is 26 µs. With no entry for 5 ms, 2 MiB in an entry of its own. 256 MiB take 0.7 to 1 s |

Between checks an entry has no more bytes, and a batch costs a few comparisons.

## Details
- Slices are hashed before an entry's turns, since a turn that fails leaves the source half changed.
- The progress is in the ledger, so a successor carries on, and a base says which check its state has passed.
- At first the check began with the joint crew. It now waits for that to end, so that an objection cannot stop a crew that still has a dead voter.
- It also waits until every voter is hot. A repair makes a voter first and seeds it afterwards, so the check had sometimes ended before the cut. A case that found its spare without a state showed that.
- A recovery renames every voter, so it is followed by a check. That compares three states which were read from three disks.

## Wrong guess
Passing a check looked like a fresh start for every copy's list of loads. But a wrong source and the member that it has seeded both pass. They would then have outvoted the one right copy, which fails. So only the check that the *objector* has passed counts.

## A check from a wrong source
A check is committed before anybody compares. If the source's own copy was wrong, no right copy could ever replay it ([T3301](bugs/t3301-unread-bit-stops-a-session.md)). These options were reasoned, and only the last was built.

| Option | Outcome |
|---|---|
| Two followers that find the same digest outvote the source | One has usually just seeded the other. That is O2774, where the source alone is right |
| The source tells members to pass over that entry | It is forgotten at a restart, and a save lacks it |
| Followers report digests, and the source logs the majority's | No entry is ever wrong. But a check then waits for reports, and the majority may share one past |
| **The source replays on its own base, and then voids the check in a crew entry** | Its base is the second witness. A crew entry needs no copy, and every member and save has it before replaying |

Voiding chooses no winner. It asks again, since a new check follows, and no copy counts as having passed a void one.

## What the new entries stirred up
They redraw every simulator seed. With an earlier form of the check, two fixed seeds met [O3200](bugs/o3200-former-crew-says-recovering-too-soon.md) and [T3201](bugs/t3201-slow-voter-replays-for-twenty-seconds.md). They pass now only because they were drawn again.

Mixed seed 46000000030 found an older mistake. A session that had just been raised tried an outdated host as its relay to a station, with facts that only version 7 reads. Such a session now tries new relays only with requests that any build reads.

## Left
- The app runs between the parts. It can move damage from a slice that has yet to be hashed into one that has been, and overwrite the first.
- A voter that is seeded again under its own identity is not checked until the next change.
- The next change of crew does not wait for the check. With gigabytes of state and two quick replacements, its end may compare only copies with one past.
- Sessions at version 6 are not checked.
- The model (`crates/model/src/seeding.rs`) was written afterwards, and takes a check for one step. It holds in 1,099 states, and finds the wrong guess.
