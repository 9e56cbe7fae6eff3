Fixed. **R10: a host deleted other programs' `*.log` files** in its log directory.

## How it showed
Found by the independent review of `171906a`.

`turbine-service.log`, `statite.log` and `empty.log` were gone after one start.

## Cause
Any file with that extension counted as a segment, and one without a header was deleted. `*.draft` files, and `*.scrap` files named like a date, were treated likewise.

## Fix
A file is the store's only if its whole name is one that the store could have made. One with such a name and contents that are neither a header nor zeros is kept and reported. Foreign files no longer make a directory count as cell 0's.

## Cost
A segment that is renamed by hand now counts as missing.

## Tests
`other_programs_files_are_left_alone_whatever_their_names`. The case `foreign_log_files_are_deleted` failed before, and passes now.

## Attacks
The first case was run again. By reading, a foreign file would still be taken for a spare, and deleted or used, if its name were 16 hexadecimal digits and `.log` and its header's place held only zeros. That was left.
