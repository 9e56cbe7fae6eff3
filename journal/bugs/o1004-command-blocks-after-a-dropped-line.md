Fixed. **O1004: a command blocked in a read that a poll had promised, after a line was dropped.**

Found by a tester whose script was lost, so the case was written again from its report. A program that ticks between polls stopped ticking after `resume`, until another input came.

## Cause
A line that is left over can be read only in a turn of its own. The poll reported it at once, so the program was committed to the read before that turn. When the line failed and was dropped, nothing was left to read.

## Fix
The poll itself waits for the line's turn, whatever its timeout. If the line is dropped, the program is still in its poll. A revision on the tape keeps earlier turns as they ran.

## Cost
A program that polls its input and leaves it unread takes one more turn each time.

## Tests
`audit/cases/run O1004`.
