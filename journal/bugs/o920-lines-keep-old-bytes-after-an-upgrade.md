Open. **O920: Catching up by lines across an upgrade leaves old bytes in the successor, which then serves them.**

**Promises:** Q6 (P6), B15 ("never silently diverges"), Q101. New in this release (lines).

**Trigger.** Default settings, no fault. `session upgrade` lands while a successor's base is on its way (about 4 s here, at
every early seeding of a session that uses 30% of a core; by `wants_cut_kept`, 9% is enough at 256 MiB). The new version has
less memory than the old one had, and calls `memory.grow` while the donor takes the cut for the lines.

**Harm.** On the successor, the pages that were added during that cut hold the *old version's* bytes in place of zeroes. It
reports hot, takes over at a planned handover, and its wrong answer is committed and delivered (624 words marked, "41574"
answered). The correct followers then log `Diverged` and give up their copies, so the wrong state is the one that goes on.
The sampled digest (64 KiB in 256 turns) is far too slow to catch it first.

**Cause.** `crates/membrane/src/cut.rs:80-81`. Round 0 shrinks the kept image to the new, smaller memory. A later round grows
it again, so the added range is zero, and `take` notes only the lines that differ *from zero*. The receiver
(`crates/transfer/src/payload.rs:247`, `image.reshape`) goes from the old size straight to the final one, so it still has the
old bytes there. Unlike the stream of pages, the stream of lines has no hash of the resulting memory (`send_lines`), only of
the starting one. By my reading, a donor whose copy was rebuilt from an older, smaller base can do the same with no upgrade.

**Runs.** 5 of 5 gave the wrong answer (and in 2 of 2 earlier variants that counted before the move, the successor logged
`Diverged`). Control (the same upgrade, growth and lines, but upgraded before the base is cut): 3 of 3 pass.

**Fix to try.** In `Cut`, remember the earlier image's length, and mark every line of a range that is added after round 0 and
lies below it (or refuse lines if the memory has shrunk). Also end the stream with a seeded hash of the whole result.

In a later run it answered 33,437 for 677.

Found by the tester of storage and replay.

## Test
`audit/cases/run lines_keep_old_bytes_after_an_upgrade`. Line numbers above are those of `193c9407`.
