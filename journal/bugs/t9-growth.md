Partly fixed. **T9: link bytes and disk grow by more than 10% over 300 handovers.** `long-haul-ageing.toml` grew by 1.19 in link bytes, and a small run of
`long-haul.toml` by 1.16 in disk.

## How it showed
Found by the independent review of `171906a`.

In the runs of [the long haul](../long-haul.md).

## Cause
There are two, and both were [measured](../long-haul.md#what-grows).

- **The workload's.** The reference app scatters noise over its state, so a base grows from 201 to 237 MB. It does so with no handover at all. With a state that starts incompressible, `long-haul.toml` stays within the limit on bytes and disk.
- **The system's.** The pool of deleted files kept as many as were ever needed at once, for two hours or up to `file_pool_mib`. Each stall of a busy machine can set a new peak. That added 200 MiB to 1,280 in one run, and is most of the growth in small ones.
  It is bounded, and follows the peak and not the number of handovers.

## Fix
The pool frees a base's file once 12 others have been taken in its place while the pool was not running down. That goes by use and not by time, so an idle satellite's pool still outlasts an orbit.

The bases' growth is no leak, and no packing can remove it, since the state itself has more noise.

- Leaving bases unpacked would flatten the ratio, only by making the early ones as large as the late. [That was weighed](../long-haul.md#after-bases-were-always-packed), and turned down.
- A shorter life for pooled files was considered, and not built. In the ageing run the spare base was taken again after 1 to 8 minutes, so only a life shorter than that would help. A satellite's own pool must outlast an orbit, and
  [freeing files is what lengthens pauses](../a-scrapyard.md). `file_pool_mib` sets the bound.

## Cost
Each file that is freed can stall the disk for a moment.

## Tests
`bases_of_the_reference_state_grow_by_at_most_a_tenth` is expected to fail. It finds 1.16 at a 32nd of the size, with nothing moved, and its control with an incompressible state passes.
Without the fix, `the_pool_shrinks_again_after_a_peak` finds four files where one is in use.

`audit/cases/run cost_grows_with_age` decides nothing, and is no measurement of promise 14. Its disk grew by 1.37 and 1.50. Its early period falls in the first two minutes, in which disk use is still rising in the long runs too.

## With small states

`long-haul-bare.toml` ran whole at `614efd21`, with its files in memory, on a machine that other work kept full. All 630,000 inputs were served through 4,002 handovers, with no refusal.
Processor time grew by 0.98, link bytes by 1.00, memory by 1.05 and open files by 1.00. So the 22% that processor time had grown by in one earlier run did not recur. The pause rose by 14 ms, which that machine cannot judge.

**Disk grew by 3.1, and that is open.** Logs and bases stayed at about 600 MiB. The pool grew by 1 MiB a second until it met its limit of 2 GiB, and a short run showed that its files are all of about 4 MiB.
The cause was not traced. There are two candidates in the code:

- A base of this size may overwrite a pooled segment, and lengthen it. The log takes only files of exactly a segment's size, so it makes another.
- A log that has no spare ready creates a segment without asking the pool, and gives it to the pool later.

In either case files arrive faster than the rule of 12 frees them. A pool that frees one file for each that a log creates would cover both.

## Attacks
None yet.
