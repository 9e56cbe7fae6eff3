# Identities that die with the process, and votes that are never written

## The problem

A host may restart with its disk current, emptied, or put back to an older copy, and it cannot tell
which. Raft assumes that a disk never forgets. A member that comes back with an old disk can vote twice
in a term, or help to elect a leader that lacks entries which it once acknowledged. The story
`a_wiped_host_does_not_vote` is the shortest way there: two disks hold an input, one is wiped, the
other is down, and the wiped host's vote elects the third.

## Options

1. **Trust the disk, and detect the bad cases.** A generation counter on the disk is rolled back with
   the disk. One kept by the peers means asking the peers before voting, which is a membership change
   by another name. Not built.
2. **A new identity at every start**, with terms and votes synced as Raft expects.
3. **A new identity at every start, and no term or vote on disk at all.** Chosen.

The step from 2 to 3 was noticed while listing what the log store must hold. A stored vote exists so
that the same identity does not vote again after a restart. No identity survives a restart, so nothing
would ever read it. That takes a sync off the fence: 3.90 ms against 4.2 ms over a 3.6 ms hop in the
timing model of [fence.md](fence.md), which also has the model check. It takes a record type out of the
store as well.

## What it costs

- A restart always costs a membership change, even when the disk was fine. The log and base are reused,
  so that is a few round trips.
- When two of three restart, Raft cannot go on by itself. That needs the recovery in
  `node/recovery.rs`, the subtlest code in the project.
- After a recovery nobody knows the highest term that was used. The new crew starts one to two million
  terms above the highest on any disk, and above any that a client or the service reports.

## Wrong guesses

The first design of recovery was checked on paper, seemed sound, and had three holes that the model
found.

- *"Follow the newest crew in any log, committed or not."* Not if it is the entry that ends a joint
  crew. Until that commits, the outgoing half can still hold an election of its own.
- *"A majority of fresh identities is enough to refound, since Raft arbitrates."* Answers go stale. A
  host can answer one inquest, refound through another, be wiped, and answer the first again. Now every
  host must take its seat before the refounder stands, and taking one withdraws its other offers.
- *"Tombstones can expire."* A lagging remnant, one old disk and an expired tombstone resurrect a
  session that has moved on. They are kept for good, at about 100 bytes for each session that a host has
  ever served.

## What was left out

If two members are wiped while the third is alive and happens to hold everything, the session is
reported lost. The survivor cannot show that the other two did not go on without it. A timing argument
could save some of these cases (it was leading under a lease a moment ago), but safety would then rest
on how long an election takes.
