Fixed. **O920: catching up by lines left old bytes in a successor, which then served them.** It answered 33,437 where the truth was 677, with no fault.

## How it showed
The tester of storage and replay upgraded a session while a successor's base was on its way. The new version had less memory, and grew while the donor took the cut for the lines.
On the successor, the added pages held the old version's bytes in place of zeroes. It took over, and its wrong answer was delivered. The two followers that were right then gave up their copies. That happened in 5 runs of 5.

## Cause
A cut's first round shrank the kept image to the new memory's size. A later round grew it again with zeroes, and noted only the lines that differed from those.
The receiver went straight from the old size to the last one, so it still had the old bytes. A donor that has been rebuilt from an older and smaller base does the same, with no upgrade.

## Fix
A cut notes every line that it adds below the earlier image's size (`membrane/src/cut.rs`).

## Cost
Those lines are sent even if they have not changed. They are mostly zeroes, which compress well.

## Tests
`audit/cases/run O920`, and `lines_clear_what_a_smaller_memory_grows_over_during_the_cut`, which has the rebuilt donor too. That form was not shown on real hosts.
