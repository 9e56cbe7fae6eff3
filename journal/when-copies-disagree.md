# When copies disagree

A follower whose replay differed from the log used to distrust its own base, and fetch whichever state was on offer. In [O920](bugs/o920-lines-keep-old-bytes-after-an-upgrade.md) the source was the wrong one.
Both followers were right, and both took its state.

## Options
- **Count votes.** Two followers outvote the source. That says nothing when one is down, and a follower's copy can be wrong in memory alone. It was not built.
- **Have the source replay from its own base.** A source cuts a new base soon after an upgrade, so that base can hold the same error. It was not built.
- **Log a hash of the whole state, and have each new copy match it.** Only this would find a wrong byte before any turn has read it. It needs a new kind of entry, and a cut on the source for every seeding. It was not built.
- **Let no state leave the source until a replay agrees with it.** We chose this. The rule that two disks must be able to rebuild whatever is emitted then stops a source that is alone, so it needed no new state of a session.

## Cost
- With one follower down, and a base on the other that is wrong although its hash is right, the session stops. It used to be repaired from the source.
- After a wrong source, the log holds a committed entry that no right copy can replay. No command takes a session back to before that entry.
- There is a new message, which is sent only after a divergence. An earlier release drops it, and whatever follows it in the same packet.

## What it leaves open
- Outputs do not wait for replay. Those that a wrong source emits before a follower has replayed them are delivered.
- A member forgets the disagreement when it restarts or leaves the crew. After a restart it finds it again, unless a delta sync skips the entry.
- State that was already on its way from the source is not called back, and its receiver can become a donor.

## Tests
`protocol/tests/stories/divergence.rs` corrupts the source, both followers' copies, and one follower's base. The first story fails without the rule. None of this was run on real hosts.
