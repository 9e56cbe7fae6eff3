Fixed. **O154: catalogues and traces were misread in silence.**

## How it showed
Found by an independent review of `bf8c219`. `plan` made 6 hosts of 3 objects that were listed twice. SGP4-XP sets (`EPHEMERIS_TYPE` 4) were propagated as SGP4. A trace's row that began with `#DIV/0!` was taken for a comment.

## Cause
Each reader skipped or ignored whatever it did not expect. Looking for more of that found two: a TLE set with both lines damaged at the start, as by quotes, passed for two names, and an OMM record's theory, frame, time system and centre were never read.

## Fix
- An object is one host, with its newest usable set, and a warning says so. Two places at one epoch are an error, since made-up constellations often give every satellite one number, and would otherwise shrink to one host.
- A set that is not for SGP4 is treated as a decayed one is: its host is never used, with a warning, and it is an error if no set is left. Refusing the whole file was the other option. Public catalogues mix the two kinds, so that would refuse files of which nearly all is usable.
- A line with over 40 digits is part of a set, however it starts.
- One reader of tables serves traces, sites and OMM records. It tells a comment from a spreadsheet's error. A trace's header must use a known name for each column, because `time_ms` or `rtt_ms` would be misread.

## Cost
A cluster whose sets are all SGP4-XP no longer starts. It had the wrong windows.

## Tests
`sky/tests/sky/files.rs`, and `no_row_is_dropped_or_misread_in_silence`.
