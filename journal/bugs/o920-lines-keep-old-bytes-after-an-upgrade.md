Fixed. **O920: catching up by lines left old bytes in a successor, which then served them.** It answered 33,437 where the truth was 677, with no fault.

## How it showed
The tester of storage and replay upgraded a session while a successor's base was on its way. The new version had less memory, and grew while the donor took the cut for the lines.
On the successor, the added pages held the old version's bytes in place of zeroes. It took over, and its wrong answer was delivered. The two followers that were right then gave up their copies. That happened in 5 runs of 5.

## Cause
A cut's first round shrank the kept image to the new memory's size. A later round grew it again with zeroes, and noted only the lines that differed from those.
The receiver went straight from the old size to the last one, so it still had the old bytes. A donor that has been rebuilt from an older and smaller base does the same, with no upgrade.

## Fix
A cut notes every line that it adds below the earlier image's size (`membrane/src/cut.rs`).

Lines now also end with a hash of the whole new cut, as bases and pages already did. The hash at their start now covers the header too.
So a host with the fix and one without it refuse each other's lines before anything has changed, and catch up by replay or by pages.

These hashes show that the receiver has the donor's cut. They cannot show that the donor's own memory was right. Only replay shows that, by its outputs and its samples of the state.
When it does, [the source no longer wins by default](../when-copies-disagree.md).

## Cost
Those lines are sent even if they have not changed. They are mostly zeroes, which compress well.
Each round of lines takes one more pass over the memory on the donor, and then one on the receiver. The copy is that much further behind when the round ends.

## Tests
`audit/cases/run O920`, and `lines_clear_what_a_smaller_memory_grows_over_during_the_cut`, which has the rebuilt donor too. That form was not shown on real hosts.
`lines_that_miss_a_change_spoil_the_copy` fails without the last hash. `transfer/src/payload/tests.rs` plants damage in bases, pages and lines, and under them.
`membrane/tests/catching_up.rs` compares lines with plain replay in 256 seeded schedules of growth, upgrades, failed turns and rebuilt donors. Without the fix to the cut, the 33rd fails.
