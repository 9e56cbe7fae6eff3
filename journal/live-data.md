# Live data

This was built for `b38d524f`, which [was never released](unreleased/README.md), and its numbers are from there. [The last section](#bringing-it-back) says what changed when it was brought back.

## The problem
A trial with real video showed that nothing stale could be dropped. After a 10 s outage, overlays stayed old for 28 s. An expert on a slow link fell behind until it was removed for good.
And telemetry waited behind every key frame, since a client's inputs are one stream.

## One shape for every hop
There are four places where live data can back up: in the sender, between source and client, between terminal and headset, and before a Rust program that is slow to take events.
Each has the same queue (`protocol/src/live/queue.rs`), in front of a reliable stream that is given only what it can carry at once. Items are dropped in the queue, and never in the stream.
So live inputs needed no change to hosts, the log or the terminal, and promise 4 holds for whatever has a number.

| Question | Chosen | Not chosen |
|---|---|---|
| A lost piece of a transient output | It is repaired, by the same stream code as outputs. The client still gets each output at most once | Plain datagrams. At 1% of loss, half of all 100 kB frames would lack a piece, and a second kind of flow control would be needed |
| Numbers | Each track has its own. "Needs the one before" is then one comparison, and the ledger holds only counts | One sequence for a client. A gap could not say whose frame is missing, and an overlay could not pass a frame |
| Which frames to drop | The app marks those that depend on the one before | Age alone. A slow watcher would get frames that it cannot decode |
| Large inputs | The sender gives parts, and the app joins them | Joining them in the runtime, which puts half a frame in every base and needs a new kind of event. Large outputs are joined by the runtime, since that is stored nowhere |
| A frame that has begun | It is finished | Dropping the rest. On a link that needs longer than the lifetime for one frame, none would ever be whole |
| A handover | Every member remembers the last 0.4 s. A new source repeats the last 40 ms, but nothing from before a new process's claim, and the client drops what it has | Asking the client how far it is, which adds a round trip to the pause |
| How the terminal knows what has arrived | An `echo` after each 4 KiB | Limiting the kernel's buffer, which does not see proxies. Or pings, which proxies and browsers answer without the page |

Those in the right-hand column were reasoned about, and not built.

**Pacing** (`live/pacing.rs`) allows what arrived in the last round trip, plus a fixed number of bytes. That number is the queue, at any rate. It began with 5 ms of slack on top, which
was 71 kB ahead of telemetry on 100 Mbit/s, and now has 1 ms. The streams' own window was not used here, since it keeps its size while idle, and a key frame would go in one burst.

## Presence
A queue of notices in the ledger would grow while a session is suspended, and cost apps that have no handler. So a copy keeps what its app was told, and the events are the difference from the ledger.
A return is logged after the turns of its entry, so a batch with that client's input counts as its return.

A client that joins afresh carries on with the session's numbers. Starting again from 1 would give one number two values, and recoveries compare those counts.

## Measurements
Debug builds, three hosts on loopback and the JavaScript client under Node.js 20, on 12 cores of a busy machine. The technician sends 3,500 packets a second and 30 frames of 18 kB, with a key frame each second.

| `audit/cases/run live_data`, with key frames of 90 kB | One run | Target |
|---|---|---|
| From the end of a 10 s outage until an overlay is under 250 ms old | 0.34 s | 1 s |
| The oldest frame that an expert on 2 Mbit/s got, through two moves | 0.62 s | 1 s |

That expert got 71 frames in about 10 s. Telemetry was then timed until its acknowledgement, on an uplink of 20 Mbit/s with 20 ms of delay and a buffer with no limit. Two alternating runs of 9 s each:

| Video, with key frames of 300 kB | p50, ms | p99 | p99.9 |
|---|---|---|---|
| None | 26.1, 26.1 | 31.1, 30.8 | 36.7, 39.0 |
| Ordinary inputs | 27.6, 27.1 | 138.8, 138.0 | 147.2, 147.7 |
| Live inputs | 27.3, 27.6 | 42.3, 43.4 | 46.6, 54.0 |

The least possible is one part's time, which is 2.4 ms here, and it adds 12. The rest is the 16 KiB that let the rate grow. A key frame takes 190 ms, where the link needs 146.
Pacing by a timer could close both gaps, but browsers' timers have 4 ms.

A session that uses none of this pays three bytes in each hello, and a few tests for emptiness in each batch. That was not measured.

## What failed
- **Dropping stale inputs was not enough after an outage.** The client's last dial hangs, and its wait has grown to 7.2 s by then. Browsers open one WebSocket at a time and slow down after failures, so the library tests the link with `HEAD` requests.
- **The first version of that took over 3 s in one run of two.** Node.js opens a new connection whenever one is aborted, and keeps it for the next request. Those from the outage are dead, and the redial was given one.
  The library now goes on testing after a redial. With a lifetime of 1.5 s for telemetry and eight cases at once on an overloaded machine it then took 0.8 to 1.4 s, about half of it the backlog. The first redial is now given up sooner. The case was also given a lifetime of 1 s, which was looser, and [has 1.5 s again](audit.md).

## Checks
7,500 fresh seeds of the simulator with live data, 1,500 of them harsh, broke none of its checks. The 6,000 ordinary ones had 8.1 million transient outputs, 301,000 dropped inputs and 1,258 fresh joins. Three seeds failed otherwise.
Two were [R380](bugs/r380-result-fails-on-one-host.md). In 8000002277, a client's inputs had reached the source and waited there, behind a crowd of guests with turns of 4 ms, until it was refused. That was traced no further.

## Left alone
- A headset that falls silent without closing is reported as away only after 12 s, since its terminal speaks for it for the first 10.
- Watchers share their dish's downlink with the technician. One that fills it queues up to 100 ms there. A lower priority for these packets would end that.
- After a recovery that lost entries, a process that stays connected ignores a track until its numbers pass those that it has seen.
- The redial was run only under Node.js. The headset page uses no live data.

## Bringing it back

Three things had changed underneath, and none caused a conflict.

- **Second tries.** A collection of garbage now comes directly before its event (O1670, O1722), and that event is moved to the front of its batch. Presence came between the two, or after the returning client's own input. It now waits while a collection holds inputs, except for a client that is in the batch.
- **Attempts.** A host's attempt at "away" counted as the first of two at "removed". The kind of change is now part of an attempt.
- **The wait for a note** was reported only to the stream of outputs (T15). The stream of transient outputs took it for a queue. With notes of 160 ms, a watcher got 14 of 101 frames, and now gets all. The first story for this slowed the stations step by step, and passed either way, since by then the window was wide.

One seed in 3,000 then failed because the oracle judged news that had failed after its entry's notes. The product had the same mistake, where it lost a fresh start that was logged in that entry.

In the clients and SDKs:

- **A JavaScript module always exports the handlers for presence,** since it is built before `main.js` is read. As first written, every app then ran JavaScript whenever a client left, and one near its limit on memory could be suspended for that. The runtime now asks first whether `main.js` has the handler.
- **An app that has not loaded** passes on who has joined when it is upgraded. It now passes on who has left too, since the session would not tell the new version again.
- **Outputs now come in parts,** and a close is passed on before the connection ends. Pieces are told from parts before either is joined, and none is written after the close.
- **A client that is told `expired` does not join afresh by itself.** Its unacknowledged inputs may or may not have run, and only its program can decide what to send again.

### Joining afresh after a removal

A headset that was away for over an hour needed an operator and a new token.

| Question | Chosen | Not chosen |
|---|---|---|
| What is the app told? | `joined`, as after a restore. That is where an app sends a snapshot, and one without a handler for presence hears it too | A new event, which such an app would never get |
| How is it logged? | A note readmits the client, and a later `Joined` opens its account | `Joined` alone. Earlier logs can have one for a client that had just expired, where it did nothing, so they would replay differently |
| Where do the numbers come from? | The note carries them | Each copy's ledger. One copy may have replayed the removal and another loaded an earlier release's base, which lacks them |
| Which numbers? | Inputs carry on. Outputs carry on after a skipped one | From 1, which gives a number two values. Or with no gap, when an old record that had every output could carry on and never learn of the broadcasts in between. Or a new digest, which after a recovery would look like a lost history |
| What is it told? | Why it was removed, and the last output that it had confirmed | A count. Nothing counts what an app sends to a removed client |

Barring a client that had already expired used to log nothing, since it was out anyway. It is now logged.

A client that an earlier release removed has no record of its outputs. At first its new ones began at 2, and a second reading pointed out that this gave numbers a second value. They now begin after 2⁴⁸, and its generations after 2³⁰. Its `after` is 0, which may overstate what it missed.
