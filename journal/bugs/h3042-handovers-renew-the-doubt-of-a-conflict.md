Fixed. **H3042: under a moving sky, a true bare 409 from a service that honours keys never reached the app, and no later call to that service was sent.**

Found by a model, by reading and then on real processes. After 420 s and three planned handovers, the server had been asked 103 times. Under a still sky the app had its answer after 302 s.

## Cause
Each source has its own `Attempts` for a call. `CallNews::Released` passed on only that a request may have arrived, and a wait. So the next sender started the 5 minutes again, and its first 409 was news, which started them once more.
The fix of [O924](o924-applied-effect-gets-a-false-answer.md) made it common, since every first conflict now starts the doubt.

## Fix
`Released` carries a `Doubt`: its age, and the status that has been counted. The next sender begins with both, so a move changes nothing. The default `Doubt` is one that began just now, which is what a lost sender leaves.

Sending the whole `CallState`, as a fence does for effects, was the first plan. Its status is that of the last attempt, so one refused connection before a move would have renewed the doubt.

## Cost
A few bytes, and version 7. Until the raise, each move still renews the wait, as the changelog says.

## Tests
The stories `moves_neither_renew_nor_shorten_the_doubt_of_a_conflict` and `a_lost_sender_renews_the_doubt_of_a_conflict`. [The script](../checks/h3042-handovers-renew-the-doubt-of-a-conflict.txt) for real processes takes 7 minutes, so it is not among the cases.

    cp journal/checks/h3042-*.txt audit/cases/effects/doubt_is_renewed.py && audit/cases/run H3042
