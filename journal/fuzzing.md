# Fuzzing the decoders

Release builds abort on a panic, so one bad byte in a packet or a file could end a host, and then the next host
that was given the same byte. `fuzz/run` runs twenty-one libFuzzer targets.

## Choices

- **Not `cargo fuzz`.** It wants a nightly compiler and one binary for each target, and instruments every
  dependency, Cranelift included. Here one binary holds all the targets, and a wrapper around stable `rustc`
  instruments only this workspace's crates, with overflow checks on. The price is no sanitizer, and no guidance
  from inside `raft` or `wasmparser`. Their panics still count.
- **Go past the decoder.** Nearly every format is `postcard`, which is not where the bugs would be. What matters is
  a value that decodes and is absurd. So each target hands what it decoded to the real receiver, and mends
  checksums first.
- **Edit live traffic.** A message from nowhere is dropped for naming no session or member. The three protocol
  targets run 3 s of a simulated cluster, and the input says which of its messages to alter. That is only about
  70 inputs a second, but each is several forgeries against a real `Node` or `Client` in mid-flight.

## Runs

Each target ran for at least 600 s. Those marked * were run again after a repair described below, on a very busy
machine; the rest had a core each. Edges are libFuzzer's count of those covered.

| Target | What receives it | Inputs | Edges |
|---|---|---|---|
| `client-messages` | Nodes | 41,704 | 11,797 |
| `host-messages` | Clients | 49,531 | 11,859 |
| `peer-messages` | Nodes, and so Raft | 37,127 | 12,067 |
| `operator-messages` | A node | 31,121,547 | 1,450 |
| `recordings` * | Replay of entries and tapes in a Wasm instance | 1,123,532 | 1,827 |
| `images` * | Restoring a header and a bookmark, then turns | 4,523,881 | 2,740 |
| `modules` | Inspection, rewriting, compilation, then turns | 4,016,488 | 4,469 |
| `bundles` | The manifest and inspection | 50,373,696 | 2,800 |
| `framing` | Reassembly of fragments, and lanes | 26,891,263 | 126 |
| `tokens` | Keys, certificates and credentials | 40,335,266 | 507 |
| `segments` * | Opening a store and reading its log | 351,642 | 2,143 |
| `bases` | The base reader | 73,098,377 | 257 |
| `courier` * | A courier on a socket, as donor and as receiver | 84,272 | 2,421 |
| `terminal` | WebSocket frames and their JSON | 58,680,563 | 815 |
| `scenarios` | Validation, and building the sky | 17,684,724 | 3,555 |
| `elements` | TLE and OMM text, and propagation | 21,140,400 | 1,783 |

**No input crashed the product.** The first `courier` run reported 29 failures, none of which repeats with the
repaired target. The five that were read all asked for an urgent leap and never sent its hashes. Such a request
holds the whole link until it is dropped after a second of silence, and the target's own probe starved behind it
and was dropped too. The target now withdraws its requests before it probes.

## Can the targets fail?

A clean run was more suspicious than reassuring. `fuzz/unchecked.patch` takes one check out of each of eight decoders.

| Target | Check removed | Found after |
|---|---|---|
| `peer-messages` | A heartbeat commits beyond the log | 9 inputs, by a seed |
| `framing` | A fragment's index | 16 |
| `bases` | A chunk beyond the memory | 51 |
| `recordings` | A tape that is too short | 345 |
| `courier` | A deadline that overflows | 7,156 |
| `terminal` | An input shorter than its number | 24,743 |
| `segments` | A run of no entries | 84,163, starting from the corpus of a full run |
| `images` | More effects answered than made | **Not in 449,161, nor in 516,780;** then 10,421 |

`images` had run 23 million inputs and tested much less than it seemed to. It began each restored app with a
second start event, which ends the session before any turn; `recordings` had the same flaw. With that mended it
still missed, because the restored memory was blank, so the app's effect had no path and was declined before the
counters were read. Coverage had looked healthy throughout. `segments` first missed a loosened check of the
sector size, which no input of its could have turned into a crash, but looking showed that its seed gave the
header nothing to mutate. The eight inputs are in `fuzz/found`, and `cargo test` replays them.

## A second run, with five more targets

| Target | What receives it | What else it checks |
|---|---|---|
| `envelopes` | A real endpoint, from a forwarder that alters true envelopes while the direct path is cut | Each message arrives once, in order |
| `control` | A real endpoint and its clocks, from two hosts | |
| `gossip` | Stamps, offers (signed by the target, so that their text is parsed and merged) and lists of disks | No peer replaces a host's own disk |
| `saves` | A summary, a base and a log: replayed, and made ready for a restore | Its seeds can be restored |
| `service-answers` | The trimmer and the HTTP client | Status and body do not depend on where reads end |

No public call puts arbitrary bytes in a control datagram, so `Endpoint` has a hidden `forge_control` for that target.

Each target ran for 180 s at about `71c65ca0`, and **none crashed, hung or ran out of memory.** That is weak evidence. The machine was
overloaded, so most had a few percent of the first run's inputs, and the three protocol targets got little beyond their seeds. The build was the
development profile with the same instrumentation, so its edges cannot be compared with those above.

| Target | Inputs | Edges |
|---|---|---|
| `envelopes` | 3,916 | 2,697 |
| `control` | 9,944 | 2,213 |
| `gossip` | 40,138 | 3,054 |
| `saves` | 446,236 | 6,688 |
| `service-answers` | 1,148,099 | 420 |
| `client-messages` | 770 | 24,422 |
| `host-messages` | 1,083 | 24,577 |
| `peer-messages` | 1,159 | 25,414 |
| `operator-messages` | 1,239,284 | 2,874 |
| `recordings` | 69,964 | 2,781 |
| `images` | 228,573 | 4,014 |
| `segments` | 23,015 | 3,779 |
| `transfer` | 25,785 | 4,855 |
| `modules` | 10,138 | 3,869 |
| `bundles` | 197,766 | 1,526 |
| `framing` | 1,484,694 | 168 |
| `tokens` | 1,393,535 | 755 |
| `bases` | 1,182,558 | 298 |
| `terminal` | 1,114,431 | 760 |
| `scenarios` | 443,880 | 3,542 |
| `elements` | 455,166 | 1,758 |

## A third run

All 21 targets ran again soon after `3a21ace0`, built as for the second run, two at a time on an overloaded machine. The three protocol targets had 330 s and the others 200 s. **None crashed, hung or ran out of memory.**

| Target | Inputs | Edges |
|---|---|---|
| `peer-messages` | 4,782 | 26,852 |
| `client-messages` | 4,547 | 26,250 |
| `operator-messages` | 2,038,314 | 2,971 |
| `host-messages` | 1,842 | 26,247 |
| `recordings` | 190,439 | 2,996 |
| `images` | 718,771 | 4,104 |
| `modules` | 12,285 | 3,967 |
| `bundles` | 1,496,068 | 1,421 |
| `framing` | 2,404,152 | 168 |
| `tokens` | 2,568,018 | 789 |
| `envelopes` | 4,818 | 2,682 |
| `control` | 14,638 | 2,223 |
| `gossip` | 64,247 | 3,084 |
| `saves` | 212,577 | 6,665 |
| `service-answers` | 2,227,932 | 484 |
| `segments` | 333,893 | 4,006 |
| `bases` | 4,525,582 | 305 |
| `transfer` | 271,222 | 5,386 |
| `terminal` | 4,442,418 | 797 |
| `scenarios` | 2,303,483 | 3,724 |
| `elements` | 1,793,318 | 1,826 |

## Not covered

The operator's calls that a host serves itself (bundles and feeds), the head of an HTTP request to the terminal, the host's own
bookkeeping of configuration gossip, a renewal with a valid certificate, a save's upgrades, and a member's papers beyond what `segments`
stumbles on. QUIC and TLS are left to `quinn` and `rustls`. Thirteen targets, the five new ones among them, have not been shown to fail.
