Fixed. **O22: a `lost` session could not be saved if its longest log was damaged,** even though another host had a whole, older one. The next step of the advised way out, a forced close, then deleted what was left.

## How it showed
Found by the independent check of the promises.

`audit/disasters.py --still --stories rotten_log`, seeds 328101 to 328103, at `8c8143f`. Each time `session save` ended with "entry 170 is in a damaged part of the log", or the like.
At `171906a` such a session could be saved, since the host had dropped its log from the damage on ([R2](r2-damage-taken-for-a-torn-tail.md)).

## Cause
A save took the most advanced log, and failed if the host could not read one of its entries. Also, a restarted host did not report a base that lay before the damage, so if every log was damaged, a save had nothing to start from.

## Fix
When every ordinary attempt has failed, the save walks on from each base, and takes each run of entries from the most advanced log that can read it and is known to continue the same history (`archive/salvage.rs`).
It saves the most advanced result. If that stops short, the save is unconfirmed, and the command says where it ends and where the log does (`short_of` in JSON). A save that a source confirms is never cut short: it has everything, or fails.

That alone failed when both remaining logs were damaged. So a restarted host that has no base after the damage now reports the newest one before it. Recovery does not use that report.

## Cost
Such a save takes 8 s or more, since the ordinary attempts come first, and reads the log again for each base. `session show` lists that earlier base for a `recovered` holder. No format changed.

## Tests
`audit/cases/saves/save_with_a_damaged_log.py`. `one_sector` failed without the fix, with "cannot be saved". Each case now also replays the save, and checks which notes it has and what the command says.
`another_host_has_the_entry` failed with "no host that answers holds a base" until hosts reported the earlier base. `the_only_disk` has no other copy. Seeds 328101 to 328103 were each run twice more, and every run saved and restored a `lost` session.
Five runs passed. The second of 328102 lost two inputs in a recovery, before any save, in the way of [R22](r22-damage-to-the-last-frame.md).

## Attacks
Two holes were found and closed. A tester then saved 38 stopped sessions with random sectors overwritten in one to three logs, most with a deposed source. Each save could be replayed, had no gap and no replaced entry, and had every note or said that it was short.

- A save that borrowed an entry from a deposed source went on in that log, into entries that had been replaced, and left out acknowledged inputs that could be read.
  `the_other_log_was_deposed` ended at 47@1 of 69@2. A log that ends in an earlier term is now followed only until a later one goes on from it. That costs a call for each entry borrowed.
- If the longest log had lost its base, and no other log reached its start, nothing was saved, although an older log was whole. `the_longest_log_has_no_base` failed with "no host that answers holds a base". The older log is now saved.

The first three cases fail on a build without the fix. By reading only: each joint is in one term or is seen in the next log, so a save is one history; a stale crew's logs are left out;
a save is confirmed only if it reaches the position that a source confirmed; and only saves and `session show` read the earlier base, while recovery uses `has_base`, which heeds damage.
If the damaged entry is the last of its term in the longest log, the joint cannot be shown, and the save stops short, possibly in entries that were replaced. It says that it is short and unconfirmed.
