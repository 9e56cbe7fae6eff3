# The fence, and the rules around it

## The problem

A handover may add at most 10 ms to an input's latency, and one laser hop is 2 to 6 ms. So authority
has to move in about one hop. Raft's own leader transfer takes seven: two to catch the successor up,
one to tell it to stand, two for the vote, and two to probe the followers before streaming to them.

Anything faster departs from the library's proven path. So there were two questions: what does each
departure buy, and is the result still safe?

## What each departure buys

`cargo run --release -p statite-model --example fence_cost` drives three unmodified `raft` 0.7.0 nodes
in virtual time: 4,000 inputs a second, 0.3 ms per sync, no app, no loss. The figure is the worst added
latency in ms, over 25 instants for the handover. Being virtual, it does not depend on the machine.

| One-way hop, ms | 2.0 | 3.6 | 5.8 |
|---|---|---|---|
| Stock leader transfer | 14.95 | 26.15 | 41.55 |
| Vote sent with the fence | 6.90 | 11.70 | 18.30 |
| Also no probing, and the tail released on arrival | 2.60 | 4.20 | 6.40 |
| **Also votes never synced** | **2.25** | **3.90** | **5.95** |

The third row is one hop and two syncs: the source's vote, then the successor's. The last row is one
hop and at most one sync, of log entries that were being written anyway. It saves only 0.3 to 0.45 ms
here. We chose it for another reason: a host that restarts never uses its identity again, so a vote on
disk protects nothing, and with no vote to sync the fence no longer waits for two disks in a row.

The first version of that row aborted. The library asserts, on becoming leader, that the whole log is
persisted, and we had stepped the enclosed vote in the same microsecond as the sync but before
reporting it. The successor must hold the vote until it has told the library of its last sync.

## Is it safe?

`crates/model` has two [stateright](https://www.stateright.rs) models. They check the rules; the
simulator (`simulation.md`) checks the code.

**The crew model** has five hosts and no clock. Whatever a leader or candidate has said stays readable
for ever, and anyone may act on any prefix of it at any time, which covers loss, delay, doubling and
reordering without a set of packets. Changes of crew take effect on commit, as in the library. Any
member may time out, or seal itself and start a recovery, at any moment. The properties:

- *one history*: everything released to clients lies on one log;
- *one leader per term*;
- *released means on two disks*, less the number of disks that have been damaged;
- *one bad disk loses nothing*: only after two may a client find a recovered session lacking.

Each search is exhaustive within its bounds. Every term also begins with an entry of its own.

| Bounds (`--example explore`) | States | Result |
|---|---|---|
| `fences=1 elections=2 turns=1` | 902,427 | holds |
| `fences=2 elections=1 turns=2 restarts=1` | 7,011,592 | holds |
| `fences=1 elections=1 swaps=1` | 1,314,175 | holds |
| `surveys=1 fences=1 swaps=1` | 515,675 | holds |
| `surveys=1 fences=1 elections=1 turns=1 empty_disks=1` | 3,171,216 | holds |
| `surveys=2 fences=1 turns=1 old_disks=1` | 1,811,319 | holds |
| `surveys=3 turns=1 empty_disks=1` | 845,991 | holds |
| `surveys=1 turns=2 old_disks=2 empty_disks=1` | 215,167 | holds |
| `surveys=1 double_swaps=1 old_disks=1` | 1,711,998 | holds |
| `surveys=1 double_swaps=1 empty_disks=1 expired_tombstones=1` | 1,072,597 | holds |
| `surveys=1 double_swaps=1 elections=1` | | not finished in 150 s on 8 threads |
| `surveys=1 double_swaps=1 old_disks=1 expired_tombstones=1` | 1,362,933 | **fails**, see below |

**The lease model** has three members, five terms and true time, and no log. *One emitter* holds in all
694,902 states. It has no changes of crew and no clock drift; the simulator has both.

### Every rule is needed

Each rule can be switched off, and the checker must then find a counterexample. The tests do so for all
but the last three, which take over a million states or nearly: pass them to `explore` as `flaw=`.

| Without the rule | What happens |
|---|---|
| `AcknowledgeUnsynced` | An entry is released that no disk holds |
| `ReuseIdentity` | A restarted host votes twice in one term; a wiped one elects a leader that lacks a released entry |
| `FenceUnsynced` | The successor releases a tail that only its own disk holds |
| `FenceWithoutVote` | The source wins the successor's term as well |
| `FenceWhileChanging` | Source and successor are a majority of one half only, and the other half elects a second leader |
| `TakeFenceInLaterTerm` | The successor has voted for another, and both lead |
| `TakeFenceEarly` | The successor overwrites a released entry |
| `SurveyMajority` | One old disk and one lagging member outvote the only good copy |
| `FoundByMajority` | Two crews serve one session |
| `SkipConfirmation` | After two bad disks the session silently carries on from older state |
| Six rules of the lease | Two hosts emit at once |
| `ForgetOutgoing` | Recovery loses what the outgoing half committed |
| `IgnoreTombstones` | One old disk resurrects a session that has moved on |
| `RecoverFromMinority` | So does one lagging member, beside an empty disk and an expired tombstone |

### What the first design got wrong

The fence and the leases held as designed. Recovery did not.

1. **It followed the newest crew entry, committed or not.** But a change takes effect on commit. While
   the entry that ends a joint crew is uncommitted, members that hold the joint entry without knowing it
   committed can still elect a leader and commit under the old crew. A recovery that asks only the
   new half loses those entries. So a removal counts only once somebody knows it to be committed.
2. **It refounded by an ordinary majority vote.** But answers go stale while the asker waits for the
   last host. A answers B; C refounds with A's vote and serves; C restarts empty and offers B a second
   fresh identity; B and the new C are a majority of another crew. One host's two identities keep the
   majorities from meeting. So the founding vote is unanimous, which costs nothing, since recovery
   waits for every host anyway.
3. **Tombstones are part of the safety argument.** One old disk, one member that missed its own removal,
   and a third whose tombstone has expired look exactly like a crew that lost power. Only the client's
   confirmation then stands in the way. That is the failing row above, and no rule removes it: a
   tombstone that has gone counts as a second bad disk. So tombstones are kept as long as possible.

### What the models leave out

Bases and trimming, learners (newcomers are promoted with whatever they hold, which only adds
behaviours), and liveness. An old disk is a prefix of the current one, so it never brings back a
truncated tail. The simulator has all of these.
