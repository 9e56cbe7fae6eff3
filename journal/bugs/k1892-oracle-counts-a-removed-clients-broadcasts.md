Open. **K1892: the simulator's oracle goes on giving broadcasts to a client that has been removed, and so can report a breach of safety where there is none.**

Found by the lead, in 2 of [50,000 fresh seeds](../simulator-excuses.md#version-6).

## Cause
`History::run` adds each broadcast to every client that it has known.

- In seed 8420000841 a client joins afresh. Those broadcasts make its stream seem long enough, so `Oracle::emitted` does not read on to the entry in which it joined, and compares output 356 with one of them.
  The seed passed in a build whose oracle did read on.
- In seed 8420019045 a close is said to owe 30 outputs to a client that had been told 3 s before that it had expired. That is by the trace alone, and was not tried with a corrected oracle.

## Fix to try
Add no output to a client between its removal and its next joining.

## Test
`the_oracle_gives_a_removed_client_no_broadcasts` is expected to fail.
