Fixed. **O68: a save that took longer than a host keeps its base failed every time,** so `close --save` left the session stopped and `unsaved`. Nothing was lost.

## How it showed

Found by a tester of the operator's tools, with 8 MiB over 1.5 Mbit/s and a host rising every 7 s. The command gave up after about 100 s.

## Cause

A save read one host's base by offset, and then the log after it. Nothing kept either, the crew of a stopped session still moves, and each attempt began again.

## Fix

A host keeps a base's file open and reserved while an operator reads it (`admin_handler/download.rs`). The base can be deleted as ever, but the file pool does not overwrite it, and it stays readable until its end or for 60 s after the last read.
The save copies the log first, since that is not kept.

Having the protocol keep the base and the log would have meant holding up releases and trimming for an operator's link.

## Cost

Up to eight deleted bases can take up room on a host, and their files are freed at once instead of being reused.

## Tests

`moving` in `audit/cases/saves/save_outrun_by_moves.py`, which failed with "the session's log changed" without the fix. It now takes 41 s, as under a still sky.

## Attacks

These held over 1.5 Mbit/s under a moving sky: fourteen hosts, so that none came round again, and a save and a close under 400 KB of inputs a second. So did two saves at once over 3 Mbit/s.
Under a still sky that load kept every attempt from ending, which was [O83](o83-log-outruns-a-save.md).
