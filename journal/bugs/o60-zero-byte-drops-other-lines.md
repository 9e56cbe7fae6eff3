Fixed. **O60: when a command failed on a line that had waited, a zero byte in any waiting input made it drop them all.** They had been acknowledged.

## How it showed
Found by a tester of the clients. The inputs `sleep`, `a`, `quit`, `b` and `c\0` were sent, and after the resumption none of `a`, `b` and `c` was run.

## Cause
Binary data has no lines, and the test for it looked at all that was unread. So everything that waited was one line, which had one turn and was dropped as one ([H7](h7-command-wedged.md)).

## Fix
The host now remembers where each waiting binary input begins and ends, and no line spans such a place (`Stdin::parts`). Looking for a zero only before the first newline was rejected, since it would cut binary records at any byte 10.

## Cost
While a binary input waits, an image's header has one more field and the turn's tape one more byte. A host of an earlier build refuses such a header, and reports such a turn as a divergence.
Earlier headers are read as before, and a turn that lacks the byte is replayed as it ran. Each waiting binary input takes a turn of its own, and fails as a whole.

## Tests
`wasm_toolchain_a_binary_input_that_waits_fails_with_no_other_input` failed without the fix. `wasm_toolchain_a_binary_input_that_was_recorded_as_part_of_one_stream_is_replayed_so` covers earlier logs.
`audit/cases/apps/zero_byte_drops_other_lines.py` is the tester's.

## Attacks
The first test has binary inputs before, after and as the one at fault, with each turn on another engine.

A tester left text and binary inputs waiting on the earlier build, restarted every host on this one, and sent more. Each line ran once and in order, also in a restored save, and both builds' saves replayed.
