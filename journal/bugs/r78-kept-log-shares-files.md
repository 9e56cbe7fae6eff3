Fixed. **R78: a host that was killed while it set a log aside went on to spoil the kept log, so an acknowledged input could never be taken back.** The fix of [R54](r54-passing-read-error.md) left this.

## How it showed
Found by a tester of that fix.

Three disks refused the blocks with a note, and their hosts were killed during the start that met this. They were started again during the refusal, and once more after it. The session stayed `recovering`, and a save had no entries.

## Cause
The files get their second names first, and are then replaced by copies one at a time. Once the refused one had been replaced, the next start met no refusal and copied nothing.
The present log then wrote receipts into the segments that it still shared with the kept one, and reclaimed them. So the kept log had lost its end.

## Fix
A start that finds a kept log first replaces each file of the present one that has a second name (`store/src/log/set_aside.rs`).

## Cost
That start needs room for the remaining copies, and fails without it. While a log is kept, files that a backup has linked to are copied too.

## Tests
`audit/cases/run R78`, which failed with "the acknowledged note is gone". `they_outlast_a_refusal_that_goes_on_after_such_a_power_cut` cuts the power at each step.

## Attacks
Only its author's. In 10 runs on real hosts, three sessions went through three power cuts, with closes before them. Two to five starts followed each, with random blocks refused, in kept logs too.
Half were killed at a random link, rename, deletion or sync. Every note was served, and no closed session came back.
Someone else read the change, and found no way round it.
