Fixed. **O1802: a list of sites was misread in silence, and two ordinary lists were refused.**

| The list | Before | Cause | Now |
|---|---|---|---|
| A quote that is never closed | All later sites were dropped | The `csv` crate, like most, reads on to the end of the file | Its line is reported |
| `North 1 53.885 1.791`, under `name latitude longitude notes` | Latitude 1 | The row was no longer than the header | Its line is reported, with both readings |
| A first column headed `#` | Refused | The header was taken for a comment | Read. A commented header counts only if there is no other |
| A title, and then `, ` between cells | Refused | More lines had a space than a comma | Read. The header shows the separator |

Catalogues and delay traces have the same reader, and gain the same, but for the second row. A trace with no header gets the separator that finds most numbers.

## Quotes
Counting them is not enough. Two ditto marks, or an open quote and a later quoted name, make a valid cell of several lines, and the rows between them vanish.
Refusing all such cells would refuse spreadsheets' notes. So a record of several lines is refused if its quotes are odd, or a line inside a cell has two numbers between separators.

## Spaces
`North 1 53.885 1.791` and `North 53.885 1.791 30` have the same shape, so no rule is right for all lists.

- Requiring as many cells as the header has misses the first, which has four.
- Comparing a column's type across rows misses a list in which every name has a number.
- Refusing any number beside the coordinates refuses a list with depths.

A row is refused if a shifted pair is also a position, and has at least as many decimals. Left alone: `Block 1.25 53.8 1.7` is still read as latitude 1.25, and
with the name after the coordinates, its second word is taken for the next column. Commas have neither problem.

## Tests
`audit/cases/run O1802`, and those in `sky/src/sites.rs`.
Of 60 variants of a list, as spreadsheets and editors save it, none was misread. The 21 that were refused had a cell that is no plain number, a control character, or no name, column or row.

## A second reading
A model that had not written the fix judged what is left to be a limit. `Block 1.25 53.8 1.7` is also a correct row of a site at latitude 1.25, so refusing it refuses correct lists.
The manual promised more than the check gives, and now says to quote such a name.
