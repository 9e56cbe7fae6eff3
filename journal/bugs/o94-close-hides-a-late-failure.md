Fixed. **O94: a client was told `closed`, and never that one of its acknowledged inputs had failed in a later turn.**

## How it showed
Found by a tester of the clients.

A headset's link faded, its input failed, and the session was closed. The headset connected again after 2 s, and was told only `closed`.

## Cause
No hello shows that the report of a late failure has arrived. So the source repeated it for 400 ms from the client's first hello, and then said `Closed` whatever had been delivered.
The terminal's connection for the faded link used up that time, and the next process was refused at its first hello.

## Fix
A process that may lack such a report is told `Closed` only in an `Emit`, which has the report too. If it is still saying hello after 400 ms of its own, or 1.5 s if it has no inputs waiting, it gets a plain refusal, and that says `Discarded`, as a tombstone does.

## Cost
A client that has had the report, and then loses every `Emit` for that long, is told `discarded`.

## Tests
`audit/cases/closing/close_hides_a_late_failure.py` is the tester's. It and the story `a_process_that_takes_over_during_a_close_is_not_told_closed_without_a_late_failure` failed without the fix.

## Attacks
A tester closed over 200 sessions of two clients each, plainly, by force and with a save, while links faded, and in two of the three runs hosts and terminals were killed and paused. Every client that was told `closed` had an answer or a failure for each acknowledged input.
