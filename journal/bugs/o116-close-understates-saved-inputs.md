Fixed. **O116: a headset that connected again during a close was told that fewer of its inputs were saved than the save had.** Sending the rest to the restored session ran them twice.

## How it showed
Found by a tester of the clients.

It was given 11 answers, and then `closed` with `saved_through` 1.

## Cause
A new connection's inputs count only once it has repeated them. A closing session dropped all inputs, repeats too, and said `Closed` without waiting for any.

## Fix
A closing session still compares and acknowledges repeats, and waits for them before it says `Closed`. A process whose inputs get no further for 400 ms is told `discarded`. One that offers none for 1.5 s is taken to have none.

## Cost
A close takes up to 2 s longer if a client's new process does not repeat its inputs.

## Tests
`audit/cases/closing/close_understates_saved_inputs.py` is the tester's, and failed without the fix. See also the story `a_process_that_takes_over_during_a_close_has_its_repeats_acknowledged_first`.

## Attacks
By reading, `saved_through` is still only what is known to be saved, as the terminal's page says, for a client that returns after the deletion (since fixed as [O1163](o1163-tombstone-understates-saved-inputs.md)) or takes over 1.5 s to repeat its first input.

In a tester's 159 closes among fades and faults, no client that was told `closed` had an answer beyond `saved_through`. One had in 49 closes before the fix.
Another had up to 2,000 inputs repeated during a close, and restarted the source in one. Each `closed` had the save's count.
