# A cheaper live thread

At full size the live threads took 140 of hosts' 328 cores, and one was full where the busiest site was refused.
**A thread that was late fell back to QUIC, which made it later. That is half mended. The rest of its work is as flat as before, and the target of 55 µs an input is still missed.**

## Method

Three loads ran at one site with two sources: *small* (2 sessions of 4,000 inputs a second and 23 of 200, as in `half-pass.toml`), *large* (18 or 38 of 4,000, with no compute), and `half-pass.toml` itself on 12 cores, where it is starved.
`perf` sampled the live threads with unwound stacks and inlined frames. The machine was shared with compilers, so builds were compared by running both at once on the same cores, or by changing a switch every second within one run.

## Where the time goes

In % of a live thread, before the changes. A source here also follows the other source's sessions.

| | Small: source | Small: prompt follower | Large: source | Large: gathering follower | Large, 38 sessions: source, late |
|---|---|---|---|---|---|
| Polls and routine steps | 27 | 13 | 30 | 26 | 31 |
| Of that, applying outcomes to the ledger | 1.5 | 2.4 | 3.3 | 12 | 6 |
| Decoding and handling messages | 10 | 11 | 10 | 17 | 15 |
| Receiving packets | 7 | 10 | 9 | 8 | **16** |
| Sending packets | 9 | 9 | 9 | 5 | **14** |
| Syncs | 6 | 27 | Under 1 | 8 | Under 1 |
| Turns | 17 | | 15 | | 2 |
| Sleeping and waking | 5 | 5 | 4 | 11 | Under 1 |

The last column had [the short way for inputs](#a-short-way-for-inputs). No function of ours had over 1.5% in any column.
A source of the small load woke 3,000 to 5,400 times a second, and was 50 to 58% busy whatever was done to it: what it saves, it spends on more rounds and on its own syncs. **So its share says little, and a saving shows only once cores are short.**

`wire::encode` measures a value and then writes it. Version 7 makes a third pass only if a new field is set, which holds for a station's answers and for nothing that a host sends for each input.

## What was changed

| Change | Gain by itself | Cost |
|---|---|---|
| **Own packets stay while a busy connection's peer is late.** Any report that was 6 ms late used to send the connection to QUIC for 200 ms or more | Starved, sending by QUIC fell from 11% of a source's live thread to 5, and all work on packets from 24 to 20. Stations cost 19 µs an input, not 26. One run each | A path that drops everything is left to QUIC up to 80 ms later |
| A busy thread looks at the configuration and the bundles every 2 ms, not in every round | They were 2% of a source's profile, and are now under 0.4 | A change takes up to 3 ms longer to act on |
| **Code in huge pages** | With cores short, live threads cost 9, 10, 10 and 5% less in four pairs, and stations 6 to 11%. With cores to spare, 2% or less | 40 MiB of shared code count as resident, where a busy host had 36 with its libraries, and an idle one 8 |
| Vectors for leases and disks, no `memcmp` for sessions' ids, one buffer for a message's outputs, and one pass to encode a datagram | About 4% of the profile together. Not timed | |

QUIC's controller here ignores delay, so falling back for delay never slowed a sender. It only sent a round trip's messages twice, by the dearer way. A loss still shows as a gap, and a last packet is repaired as soon as before.

Huge pages had been [tried](whole-ticks.md#tried-and-not-kept) with cores to spare, and gained 1%. They were tried again because of this, for a chain of 1,500 loads:

| ns a load | In 1,500 small pages | The same lines, in huge pages | In 24 small pages |
|---|---|---|---|
| Without sleeping | 11 | 8 | 6 |
| After a sleep of 300 µs | 63 | 18 | 18 |

The measured gain is from a private copy of the code. What was kept maps the file itself in the same way, which needs a kernel and a file system that can. Huge pages for the heap as well gained nothing more.

**Whole runs on 32 cores have not shown a lower cost.** One pair of `plane-pass.toml` cost hosts 161 µs an input both ways. Its pause at p95 was 218 ms without these changes and 85 with them, but 78 and 28 s were stolen, so that decides nothing.
`cost.toml`, with huge pages and without the change to packets, cost 44 µs twice, against 41 and 46.

## Tried, and not kept

Each variant had about eight seconds of one run, whose seconds differed by about 4%. The figures are the live threads' cores, and the median latency in ms. The last two columns are from a quiet machine of 32 cores, before any plane had set.

| | Small | `half-pass.toml` on 12 cores | `plane-pass.toml` | `farm.toml` |
|---|---|---|---|---|
| As it is, with the short way for inputs | 1.13, 17.2 | 4.03, 18.2 | 7.62, 21.1 | 2.92, 16.8 |
| Without that, and with the configuration in every round | 1.20, 17.5 | | 7.80, 21.4 | 2.94, 16.8 |
| Followers that nobody waits for get their entries every 20 ms, not 5 | 1.09, 17.6 | 4.05, 19.6 | 7.28, 21.3 | 3.01, 16.8 |
| Only the nearest voter gets them at once | 1.17, 17.2 | 3.88, 18.1 | 7.46, 21.0 | 3.03, 16.8 |
| At least 600 µs between rounds | 1.01, 17.1 | 3.69, 20.3 | 6.78, 21.0 | |
| At least 1 ms between rounds | 0.97, 17.6 | 3.71, 17.2 | 7.15, 20.6 | |
| Two ticks together, always | 1.08, 17.4 | | | 3.08, 16.8 |
| Two ticks together, never | | | | 3.38, 16.8 |
| A source never syncs on its live thread | | | | 2.88, 16.8 |

The plane pass's live threads wait for a core 0.3 as long as they run, and rounds are spread only above 0.8. A threshold of 0.3 is the next thing to try. It was not kept, since its effect on the pause was never timed.
Never taking two ticks together cost 16% more and left the median as it was, where [it had gained 0.7 ms](stages-of-an-input.md#each-change-by-itself) before. That was not traced.

## A short way for inputs

Inputs can run their batch without a poll, unless something is due to their client. Heartbeats need no poll either, and noted messages need looking for only after a station has spoken.
The table's first two rows lack the heartbeats' part, and differ by 1 to 6%, which is little more than the noise.

It was taken back. Fewer polls change every seed's course, and seed 274 of those without incidents then had a refusal. Other changes of timing have led that seed to one too: three copies from one donor cannot outvote a fourth that has diverged.

## What stands in the way

One round in each millisecond is the fewest that a tick allows, and saves only 6 to 15%. The rest is paid for each entry, in some hundred functions that each run once with cold caches.
Compiling with a profile would pack those, but the profile would have to be kept with the source, and `cargo install` would not use it. Otherwise a small session needs fewer entries than inputs, which costs latency.

## Wrong guesses

- **That the third voter and learners were dear.** A gathering follower is a fifteenth of the live threads' time, and most of that is for each entry, not each message.
- **That the timers of small sessions mattered.** Reviews are 1.5% of a source.

## Left alone

- A short way for commits would save about 3%, and need its own rules for closes and records.
- A source that stalls leaves its followers' last acknowledgements unreported, so that direction still falls back to QUIC.
- Each input is copied out of its message, which is 4% of a full source. Sharing the message's buffer would let a small input keep a large message alive.
- The log's writer decodes each batch again for its catalog, which is 3% of a prompt follower.
