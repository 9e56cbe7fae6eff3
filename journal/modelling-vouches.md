# Modelling outputs that wait at a station

## The problem

A source used to hold each message until both stations had answered its note. Now the client's station holds it, and releases it on the stations' vouches.
So the last check before a client sees anything has moved to a process that has no lease, knows no log, and may be on an old disk.

The first models of that had two stations and one source. They lacked fences, elections, takeovers, and stations that are emptied, unmounted, added or revoked. `vouching` and `early_notes` in `crates/model` have those.

## Keeping them small

- **The holder has no queue.** It may release any message that was ever handed to it, on any vouch that was ever made. That covers loss, delay, repetition, a cut link and its own restarts without a state for each.
- **Lateness has no clock.** The source may await any stations that are relied on.
- **Terms are left out of ranks,** since [`marks`](modelling-stations.md) shows that ranks order what is committed.
- **Early notes are split.** `early_notes` has Raft, and asks which entry a voter may note. `vouching` lets a station note any entry of the log, and asks what follows.

The tests' searches have up to 1.2 million states. Replacing a station with early notes on also holds, for either holder, at 2.4 million. That took 85 s on two busy cores, so the test leaves those notes out.
A second model of the release, written without sight of this one, had ten flaws and also found that the rules hold. It was not kept.

## What they found

**One rule was missing, for early notes.** A station notes entry n early, and vouches for it. Its disk is emptied, and the source refills it with its commit, n − 1. Then n commits while the other station is late, and the old vouch releases it.
No station now has n, and a rollback to n − 1 is granted with nobody's word. Without early notes that cannot happen, because no vouch is ahead of the commit and so every refill covers it.
So a refill waits until the commit has reached the source's last offer (`RefillBelowOffer`). Vouching only for the rank of a source's note would also do, but it puts the link between the stations back in every input's path.

The other rules were right.

| Rule | The counterexample without it | Flaw |
|---|---|---|
| A close is not handed over | A vouch speaks only of the mark, so the close is shown although an awaited station lacks it | `HandAClose` |
| A station vouches only if its record is relied on | It runs without its disk, syncs to the mount point, and returns to the disk | `VouchWhenNotReliedOn`, `EarlyNoteRefills` |
| A vouch counts only in its own generation | A recovered log's mark outranks the lost entry. It takes both stations put back | `VouchAcrossGenerations` |
| Each awaited station must vouch, by its number | An added station stands in for another, or a revoked one is no longer waited for | `CountVouches`, `ShrinkAwaited` |
| An added station is not awaited alone until an earlier one lists it | A recovery from an older configuration never asks it | `AwaitUnlistedStation` |
| The holder obeys its own record, even if it is not awaited | It has granted a recovery, and then shows the lost history on the other's old vouch | `ReleaseWhenShutOut`, `IgnoreDoubt` |
| A voter notes early only an entry of the offer's term | An earlier term's entry is on two disks and is overwritten, as in figure 8 of the Raft paper | `NoteEarlierTerm` |
| Nothing is offered to a learner, or during a change of crew | The two disks are not both of the crew that a recovery reads | `OfferToLearner`, `OfferWhileCrewChanges` |

Two conditions on early notes are a second line only. A station takes none once it is shut out, or before a source's note since it started. Either can be dropped while the holder obeys its own record, so their tests break both rules at once.

Three flaws prove little, since their properties only restate the rules: `HandWithoutLease`, `ReleaseOlderTerms` and `ForgetWhatIsHanded`. The last two are about order and progress, which the stories in `vouching.rs` and the simulator test.
The model does not have the link's authentication, the limit of 50 ms, or reports on inputs.

## A lead that was no bug

In the first model of early notes, a power cut needed an operator even with no early note. The source and the outgoing voter commit a joint crew, and only that voter syncs the entry that ends it. The source's disk is then lost.
A recovery that goes by the newest crew in any log leaves out the one disk that reaches the mark.

That was the model's recovery, and not the code's. `newest_crew` keeps a joint crew until its end is committed. The model now does so too, and has the other rule as the flaw `TrustUncommittedCrew`.
The story `a_power_cut_that_loses_the_sources_disk_during_a_swap_needs_no_operator` plays that history. It passes, and it fails if `newest_crew` takes the last crew.

## What is left to the fault model

A revoked station that still runs hears of no recovery and no takeover. It can release a message of the old history on vouches from before, and a source that has not heard of the revocation can go on with it alone.
The first looks to a client like a message that was long on its way. The second was possible before, and is why `revoke` asks for the operator's word about a silent station.
