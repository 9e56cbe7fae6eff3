# Fitting the lease and the election timeout to the crew

## The problem

A killed source stops its session for about 470 ms, although the standby is hot and 3.6 ms away. Nearly all of that is a lease of 350 ms and the election timeout behind it, which are sized for the longest hop in the sky.
The design below is built and is not in the product yet. Only its model is.

## What the model found

The lease's model had three members and one length. It now has two lengths, and the swap of a voter through a joint crew, with or without a fence.

| Rule | Without it |
|---|---|
| A promise is never shortened | A new leader's short request wipes out the promise that covers the old leader's long lease |
| A lease has the length that the follower answered | A leader lengthens its lease on the strength of an old answer |
| A winner waits for all of a promise, whatever it asks for itself | It emits within the old lease |
| **A vote carries the voter's wait as well as its promise** | A fence releases its successor's promise, and leaves only a wait. The successor then votes for a newcomer, which has made only short promises. That takes 12 steps and four terms |
| The crew does not change while the leader waits | The one member that knows of the old lease is left out of the next majority |

Today's code has only the last of these. The others matter only once lengths differ.

Every property holds in 772,063 states with one crew, five terms and lengths of 1 and 3 ticks. With a swap and three terms it holds in 10,633,438, and the test searches the 3,354,519 in which only the first term's promises are long.
Four terms with a swap were not searched to the end: finding the fourth rule took 19 million states. Stepwise elections with a swap did not finish in 45 s, so there an election is one step.

## The design

- A leader's stamp is the end of the lease that it wants, in place of the time of sending, and it sends the promise's length with it. Stamps never fall, so an answer needs no new field.
- It asks for 25 ms plus four times its longest recent wait, within 65 to 350 ms. A wait is a gap between its own messages, or the age of the newest that a majority has answered. The longest is halved every 4.4 s.
  So an idle session, with a heartbeat every 50 ms, settles near 230 ms and sends no more than it did. A stall lengthens the lease at once.
- When inputs stop, the next tick sends a heartbeat early.
- Followers stand just after the promise that they were last asked for. Raft's `check_quorum` has one fixed timeout, so it is off, and the member itself ignores candidates while it hears a leader.

## What it gains

`source-loss.toml`, cut to 4 sessions of 64 MiB, 55 s and 3 kills. One run each, with debug builds, on 12 cores of a busy machine:

| | Resumption, median | Worst |
|---|---|---|
| Fixed | 0.47 s | 0.48 s |
| Fitted | 0.16 s | 0.21 s |

With 4 ms hops, a story takes 151 ms. The least possible is about 45 ms, for a pre-vote, a vote, two commits and the client's repeat. The rest is the lease and ticks of 25 ms, so 100 ms needs an election timer that is a deadline.

## What it broke

- **A client with a backlog was no longer refused after a loss.** Its sign of a fault is 350 ms of silence, and there was none. An election's winner now reports a loss.
- **A fence that is 100 ms late now loses to an election.** A source should probably ask for the longest lease when a fence is near.
- Five stories of the lease reached their starting point by the old timeouts, and needed a stall first.

## Why it waits

4 of 3,000 simulator seeds from 73000000 failed with it, where 3 of 9,000 did without. One was [R224](bugs/r224-needless-accept-loss-waits-for-the-service.md), and in one the oracle wrongly missed entries from after a close.
In 73000567 and 73000837 a client was neither served nor refused within 2 s. Those were not traced.

False elections under overload were not measured, and those are what could make a collapse worse. A call to the outside service must also leave within the lease, and 65 ms may be too little for a new connection.
