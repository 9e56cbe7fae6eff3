Open. **T3481: if a former crew and the crew that serves invite one host at the same time, each deposes the other's source, and both then lead one term.** This is [T3383](t3383-two-crews-share-a-learner-and-a-term.md) on real processes, with a confirmed crew and a client. No input was lost, and no answer was wrong.

- **Promise.** 17: a term belongs to one host. By reading also 21, since a member with another history can be counted as a disk.
- **Trigger.** That of [T3480](t3480-former-crew-keeps-the-spare.md), if both invitations arrive before either welcome. The script freezes the spare for 1.3 s to line them up. It also happened once when both crews reached that host by themselves, each after passing over two silent ones.
- **Harm.**
  - The serving source steps down, and the client waits about 0.5 s. That happened up to three times in a row.
  - The serving crew's terms jump into those of the former crew's recovery, although it has had none.
  - In one run the serving crew made the shared member a **voter**, while that member held the former crew's log and state. The member was sealed at about that moment, and the crew was left with two real voters.
  - If the host joins the former crew, T3480 follows.
- **Cause.**
  1. `Offers::renew` (`crates/protocol/src/node/offers.rs`) repeats a standing offer to anyone who invites the host to that session. Both crews therefore log the same identity. Offers to re-form are made afresh for this very reason.
  2. `Node::on_peer` checks only that a member's message is addressed to this identity. `Consensus::step` gives it to Raft whichever crew sent it. The member takes the higher term, and its answer carries that term to the other source.
  3. Raft answers an append from before its commit index with that index, and compares nothing. A source whose log reaches that far then counts the member as having its entries. That is the likely way in which it became a voter.
- **Could it lose an input?** Not shown. By reading, such a false answer can commit entries that only the source has, if the member votes and the real follower lags. It would take the loss of that source as well, and the stations' marks should then show the loss.
- **Brought in by a fix?** No. `58693543` does the same.
- **Suggested fix.** Keep the inviting crew's `reformed` in `Purpose::Joining`. `renew` repeats an offer only for the same value, and `on_welcome` demands it. The other crew gets an identity of its own, which `Offers::take` withdraws, so its messages reach nobody. That changes no message and no stored record.

Found by a model. Both crews led one term in all four runs of the script whose terms were read, one of which was on `58693543`. They led none in the control, or when the former crew invited the host first.
The script demands only that the session outlives its source, and prints the shared terms. Copy [it](../checks/t3480-former-crew-and-the-spare.txt) to `audit/cases/recovery/`, and then:

    audit/cases/run T3481
