Fixed. **R1584: after an upgrade from a site without stations, a suspended original's clients get no outputs, a plain close discards those, and every power cut needs an operator.**

- **Promise.** A suspended session still delivers what earlier turns emitted, and a close waits for connected clients (life-cycle.md). Promise 17.
- **Trigger.** A suspended session is saved and restored, and stays open. Then its site gets its first stations, by `add-stations --disks-are-current`, or both stations get new disks.
- **Harm.** A client that returns is told `suspended`, and gets none of the outputs that it is owed. `session close` exits with 0, and that client ends as `discarded`. If the original has an unanswered effect, the close does not end, although it says that it will. After every power cut the original is `unconfirmed`, however often the operator has given the word. `status` calls both stations `up`.
- **Cause.** Only the command that restored tells stations `Facts::logged_epoch`. The source (`source/facts.rs`) gives new stations the owner from its log, but has that epoch only from stations. `Facts::is_taken_from` then holds, so they refuse every note.
- **Runs.** Case `new_stations_shut_an_original_out` failed in 3 of 3 runs, and its control passed in all. It was also seen with the real `193c9407` as the earlier build. Replacing the stations one at a time is safe, and so is an upgrade with stations. Resuming the original delivers the outputs.

Found by the tester of the operator's tools.

## Fix
Once an operator's word has let a source refill every station, and none of them has a mark that is relied on, a suspended log counts as having agreed to the owner that it names.

## Limit
A log does not say whether it agreed, or only heard afterwards. Suppose that a session was taken over while out of reach, ran unacknowledged inputs and was suspended, and that every station then lost its record.
The word, which says that this has not happened, now lets those inputs be acknowledged.
