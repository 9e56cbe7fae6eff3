Fixed. **O22: a `lost` session could not be saved if its longest log was damaged,** even though another host had a whole, older one. The next step of the advised way out, a forced close, then deleted what was left.

## How it showed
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
`audit/cases/save_with_a_damaged_log.py`. `one_sector` failed without the fix, with "cannot be saved". Each case now also replays the save, and checks which notes it has and what the command says.
`another_host_has_the_entry` failed with "no host that answers holds a base" until hosts reported the earlier base. `the_only_disk` has no other copy. The seeds that first showed the bug were not run again.

## Attacks
None yet.
