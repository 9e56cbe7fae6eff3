Fixed. **K1892: the simulator's oracle went on giving broadcasts to a client that has been removed, and so could report a breach of safety where there is none.**

Found by the lead, in 2 of [50,000 fresh seeds](../simulator-excuses.md#version-6).

## Cause
`History::run` adds each broadcast to every client that it has known.

- In seed 8420000841 a client joins afresh. Those broadcasts make its stream seem long enough, so `Oracle::emitted` does not read on to the entry in which it joined, and compares output 356 with one of them.
  The seed passed in a build whose oracle did read on.
- In seed 8420019045 a close is said to owe 30 outputs to a client that had been told 3 s before that it had expired.

## Fix
The oracle adds no output to a client between its removal and its next joining. That makes it stricter: a host that sent one would now be caught.
It learns of a removal from `Expired`, `Barred`, or the event that tells the app. A client that falls behind has no note, so in an app that does not follow presence it is still given outputs.

That was only half of the second seed, which then owed 21 outputs. Its client belonged to a restored session's original, and first connected after its retention time had run out. The 21 were from before that, and promise 15 lets them go.
`check_close` took it for a connected client. It now leaves out one that has been told of its removal, whose truth `judge_reason` checks.

A third seed, 22000000337, had a client of the original that first connected while its restored session was closing. A closing session takes no new client, and the terminal's protocol says that such a one is told `discarded`.
`check_close` now leaves out a client that has never joined, and that started less than 200 ms before the first request to close.
The first guess was that the client had not started when the close ended. Leaving out only those did not pass: under other timing the client had been told for 2 s that the session was closing.

## Test
`the_oracle_gives_a_removed_client_no_broadcasts` runs the first two seeds, and `a_close_owes_nothing_to_a_client_that_has_yet_to_connect` the third.

## Is the changed oracle as strict?
A model that had not written it read the first change, and ran nothing. It is.

- A client is owed no outputs only after an entry has removed it. One that is told of a removal that was not due still fails `judge_reason`.
- Both marks are cleared when the client joins again, so a close is checked for it from then on.
- The test that was expected to panic now demands that its seed passes, and has the second seed too.

Another read the last change, and found that it leaves out only a client that could not have joined.
