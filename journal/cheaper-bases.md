# Cheaper bases, and fewer of them

This was built for `b38d524f`, which [was never released](unreleased/README.md). [The last section](#what-came-back) says what came back, and the others are from then.

A base of 256 MiB took 0.8 s of processor time over both hosts, and fresh pages add 0.45 to 0.85 s on these virtual machines. **So the aim of 1 s in all is missed. So is that of writing 8 bytes for each byte of input.**

## Processor time

`perf` sampled the transfer threads of three builds, which ran side by side, once, on 12 cores of a busy machine. Each had `cost.toml` for 40 s with six nearly idle sessions and `sky.speedup=2.5`, and moved 11 or 12 bases.

| Seconds for each base | Donor's fresh pages | Receiver's | Cutting and packing | Both socket threads | Unpacking and writing | All | Without fresh pages |
|---|---|---|---|---|---|---|---|
| Before, as at `b9ab5913` | 0.48 | 0.53 | 0.30 | 0.51 | 0.29 | 2.12 | 1.10 |
| Used regions, one copy fewer, and the packer woken less | 0.31 | 0.50 | 0.25 | 0.55 | 0.29 | 1.90 | 1.09 |
| And XXH3, and packets that gather: `fac9609e` | 0.39 | 0.45 | 0.20 | 0.40 | 0.22 | 1.66 | 0.82 |

- **XXH3 for pages** takes 0.03 s, where BLAKE3 took 0.08 with AVX-512 and 0.16 without. The hash has no key and travels with the base, so it never stopped more than accidents.
- **Letting packets gather** for 7 ms gained about 0.1 s. In another pair, run one after the other, it showed none: 0.44 and 0.48. Repairs, late bases and stripes do not wait.
- **Waking the packer every eighth piece,** with one copy fewer, gained 0.05 s.
- **One list of used regions** serves cuts, saves, loads and arriving bases. The old list held only sent cuts, for 5 s, and a donor's next cut comes just after that. Here each donor sent only two or three bases, so few could gain.

The floor for this pipeline is about 0.3 s: LZ4 0.15, AES-GCM 0.08, the cut 0.03 and hashing 0.03. The rest is copies, system calls, and a sync for every 256 KiB, which keeps logs' syncs short.

**My wrong guess was that a base could usually land in memory that is already mapped.** A satellite that rises holds nothing, and would have had to keep gigabytes for a whole orbit. Only a host that is leaving one site as it reaches another gains.
Zeroing 256 MiB should take about 0.03 s. The rest is probably the hypervisor supplying pages: it was 0.22 s on a machine that keeps its memory, and 0.36 to 0.55 on one that hands it back.

| Not built | Why |
|---|---|
| Sending a stored base for a planned move | It spares the donor 0.2 s and its pages, but is up to 220 s old. That is as many bytes again of log, and 10 s of replay. Repairs under long turns already do it |
| Packing straight from the running copy, and then sending the pages that changed | No cut needs memory. But over a slow link a third of the pages would go twice, and that is where bytes are scarce |
| Pausing the donor's copy while it is sent | The donor is often the standby |

## Bytes written

A copy in `cost.toml` stays for a median of 190 s, and its log reaches half the state after 111 s. A member did not save if it would set within 60 s, but one that had set and still voted counted as staying.
Now any member that is in range for under 120 s more lets its log grow by the whole state, which is what admission reserves for it.

Both builds ran all ten minutes side by side, with state, input and the logs' budget at a 32nd. Bases were counted by their names, and are priced at full size.

| | Fetched | Saved | Bytes of bases for each byte of input |
|---|---|---|---|
| Before | 222 | 135 | 5.2 |
| After | 219 | 51 | 4.0 |

A log can now be 222 s long where it was 171, so a host's peak disk use rises. Its files are also reused less, and a new one is filled before it is used, which takes back about half of the gain.

The report's `usage.written_per_input_byte` was **10.9** for the first 110 s of `cost.toml` at `f67b0fed`, with seed 62004. By arithmetic, bases were 3.4 of that and the logs 4.2. The other 3.3 would be new files and padding.
Fetches and logs alone make 7.4. So 8 needs nearly no saves and no new files: longer logs still, and a pool several times larger. [That costs a third more disk](disk-per-copy.md), and was not chosen.

`slow-sky.toml` wrote 21 to 26, because a heavy session's members each save about every 20 s for [R130](unreleased/bugs/r130-long-replay-delays-reopening.md).
A recovery loads only the newest base in range, so letting one member save for the crew would give a third of the replay for the same bytes. That is not built.

**Starting a learner's log late** was weighed again. A session has 3.2 members on average, and a learner waits about 5 s for its base, once in 65 s. So it would spare 2% of the log's bytes, and send as many in lines.

## Resuming a base

[T11](unreleased/bugs/t11-repairs-crowd-a-link.md)'s last refusals came from a base of 377 MB whose donor was lost after 370.

| Option | Verdict |
|---|---|
| All members cut at one index, so that another can go on at a byte offset | Not built. Every member would pay for a cut, and keep it, for each base that is sent |
| Send stored bases, from several donors | Not built. Members store different ones, and they are minutes old |
| **Keep the pages that arrived, and ask the next donor for those that differ** | It is the delta sync by pages, so the donor needs nothing new, and its hash of all memory checks the result |

The price is that such a base is written only after it has arrived, about 0.5 s for 256 MiB. A repair on a free link takes about 1 s in all, so only a base that was slow is resumed.
An app that writes all over its memory gains little: 16,000 pages a second change 94% of them in 11 s.

## What came back

| | |
|---|---|
| The list of used regions | Yes. It replaces the donor's one spare cut. The thread that [frees a region](bases-and-the-tail.md) now keeps it for 3 s first |
| Packets that gather | Yes |
| Resuming a base | Yes. A dry run does not model it, and starts such a base again |
| Cuts admitted and kept by the memory that the copies leave | Yes, and what an upgrade has borrowed now counts. The fixed 1 GiB could keep only one cut of a large session |
| [A timeout that stretches](not-collapsing.md) while heartbeats are late | Yes. A delta sync that has taken 300 ms also stops giving way |
| Bases at up to half of a thin path | Yes. Nothing changes on the farm's links |
| XXH3 for pages | No. Stored bases have BLAKE3, which is a tenth of the packing and unpacking threads' time |
| A larger window for far bases | No. Only parked sessions needed it |

Four sessions of `farm.toml` ran under a sky three times as fast, on four cores of a busy machine, once each. These are samples of 0.67 ms over 30 s. The first run was short of cores and made delta syncs, which were about 700 of its first column.

| | Cutting and packing | Unpacking and writing | Both socket threads |
|---|---|---|---|
| Before | 8,303 | 6,564 | 6,472 |
| After | 4,387 | 4,074 | 4,454 |

**That overstates the gain.** About 2,000 of the difference was the kernel's clearing of fresh pages, whose price depends on what the hypervisor has taken back. The changes were not timed one at a time here.

Faults on fresh small pages are still about a third of the first two columns, and LZ4 a quarter of the first. `lz4_flex` without its checks of bounds would save under 0.2 µs an input, and was left alone.

Workers and kept cuts each take what the copies leave, and do not count each other. So a host whose workers fill it can pass its limit for the 10 s that a cut is kept, as it could before.

## Large states

A dry run of `large-states.toml` had 38 handovers, with no refusal and no late successor.
Three sessions, two of them of 1 GiB, then ran for 200 s on four cores of a busy machine, with bases in memory. Every input was served, catching up took at most 2.9 s, and a killed source was replaced in 0.48 s.
That run broke the promises about time, and its relay fell behind. Its control was worse than its pauses, so it says nothing of those.
