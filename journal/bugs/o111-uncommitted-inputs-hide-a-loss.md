Fixed. **O111: `restore` said that the original had acknowledged nothing after the save, although it had acknowledged 50 inputs.**

## How it showed
Found by a tester of the commands. The save was from a source that was cut off, and had 100 inputs that were never committed.

## Cause
The save's total of inputs was subtracted from the original's.

## Fix
If the save's end is not known to be committed, the command says that what is missing cannot be known.

## Cost
It gives no count for such a save, even where that would have been right.

## Tests
`save_from_a_cut_off_source` in `audit/cases/recovery/uncommitted_inputs_hide_a_loss.py` is the finder's, and failed without the fix.

## Attacks
A tester ran the case and its control on real hosts, and read the change. Only a save that is not known to be committed loses its count.
