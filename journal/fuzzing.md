# Fuzzing the decoders

Release builds abort on a panic, so one bad byte in a packet or a file could end a host, and then the next host
that was given the same byte. `fuzz/run` runs sixteen libFuzzer targets.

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

## Not covered

The operator's calls that a host serves itself (bundles and feeds), a service's HTTP answers, the head of an
HTTP request to the terminal, and a member's papers beyond what `segments` stumbles on. QUIC and TLS are left to
`quinn` and `rustls`. Eight targets have not been shown to fail.
