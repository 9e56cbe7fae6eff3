# Confirming a recovery

[Stations](stations.md) have since replaced this wait. This entry says why hosts alone could not.

A recovered session always waits for a client and for the outside service to confirm its log, however many members survived.
Of six rules for skipping that wait, the model check refutes four, and the two that it accepts almost never apply.

## The problem

When a crew has lost its majority, the most advanced log on any of its hosts founds a new one. An old disk looks exactly like the disk of a member that was behind,
so that log may lack acknowledged inputs. Only those who saw the outputs can tell, and the session waits for them. If its only headset has been replaced,
it waits until an operator decides. A member that never restarted cannot have an old disk, so it seemed that a survivor should make the wait unnecessary.

## What was tried

Each rule is a `Shortcut` in `crates/model/src/crew/shortcut.rs`. Where it applies, the model shows the recovered log to clients unconfirmed, and the
checker looks for a run in which that contradicts what they saw. Every search has two old disks: with one, no recovery loses anything.

    cargo run --release -p statite-model --example explore -- shortcut=LeaseUntilLoss surveys=1 turns=1 elections=1 old_disks=2

| Skip the wait if | Result | The run that breaks it |
|---|---|---|
| One member survived | Fails in 17 steps | A and B commit an input that C has not received. Both come back with old disks, and C survives |
| The source survived | Fails in 19 steps | A is cut off and still believes that it leads. B and C elect B, commit, and come back with old disks |
| The source survived, and held its lease when it lost the others | Fails in 20 steps | The same. A cannot tell their death from a partition, and every deposed source held its lease until then |
| A majority survived | Fails in 24 steps | A first recovery gives B and C new identities, and is interrupted before they have A's log. Neither restarts again, but both lack an input. Then A's disk goes back |
| A majority survived, and each had received the log of its crew's founding | Holds | |
| The source survived, and held its lease until every host had answered | Holds | |

The four counterexamples are tests in `crates/model/tests/crew.rs`. The last two rules were searched in full under these bounds:

| Bounds, besides two old disks | States, following majority | States, lease until the answers |
|---|---|---|
| A turn, an election, a recovery | 528,446 | 528,446 |
| A turn, a fence, a recovery | 224,144 | 224,144 |
| A turn, two recoveries | 227,165 | 233,242 |
| A change of member, a recovery | 2,175,768 | 2,176,296 |

## Why neither is used

- A crew whose majority survives holds an election, and needs no recovery.
- A lease lasts 350 ms. Both other hosts would have to die, restart, read their logs and answer within it, and they take about a second to listen.

No better rule can be built from the hosts' answers. If the survivors are not a majority, the others are one. They could have elected a leader,
committed, and come back with old disks, and their answers would be the same as if they had not. Only a lease rules that out, and only while it lasts.

## Wrong guesses

- **That a surviving majority is enough by itself.** A member that has voted for a founding is alive under its new identity, but until the founder's log
  reaches it, it holds only what its disk had.
- **That the lease rule held.** It passed the first search, of 17,751 states. That search allowed one recovery and no turn, so the deposed source never had the longest log and could not found the crew.

## What a confirmation allows

At first a confirmed crew could empty any host that held the session. But clients confirm only what they have seen, and the ones that saw more may be away.
With the founders' disks all put back to before anyone had joined, a newcomer confirmed the empty log, and that crew then overwrote the real one's members.
No seed had found this. It was seen by reading, and then shown by a story. Now only an operator's `--accept-loss` lets a crew empty a host that holds more than it recovered.

The looser rule had been hiding three ways in which a host wrongly believed that it held more, and kept its data for ever. The simulator found each within 50,000 seeds.

| The host | Now |
|---|---|
| Came from a recovery that the crew had forgotten, since it remembered four, and failed attempts counted | Attempts that add nothing to the log count as one, and 16 are remembered |
| Had been seated in a recovery that never wrote an entry | It is judged by what is on its disk, not by the crew that it was told of |
| Had a base one entry beyond the recovered log, in a recovery that it had joined | What its own recovery cut off does not count |

With two crews alive, an operator's commands went to the higher term, which is the revived one. They now go to the crew that needs no confirmation.

## Left as it is

With two recoveries and two old disks, the model can use a founding's term twice, because it takes the next multiple of 16 and every trace of the first
is gone. The second founding is never confirmed, so it emits nothing. Real hosts draw the new term at random. The searches above therefore check only that there is one history.
