Fixed. **H39: a source that could not reach the app's service kept the session, although every other host could.** No effect was applied until its window ended, and the session was shown as `serving`.

## How it showed
Found by a tester of the core, who gave each host its own user and dropped the source's packets to the service with `ip rule`. Nothing was applied in 45 s, and `session move` applied it at once.

## Cause
A failed call was only ever repeated on the same host.

## Fix
When an effect has had no answer for 30 s, the source hands over to a hot host in range. It cannot tell a cut path from a service that is down, so the wait is long, and the move needs no new base.
Hot hosts take turns by their numbers. The time is counted up to the last failed call but one, which leaves room for the longest attempt of [H34](h34-handshake-outlasts-its-timeout.md), and for the call that uses its connection. The first fix had neither rule.

A recovery that waits for the service's position does not move, since its census would begin again. `session show` says what it waits for.

## Cost
This fault still holds effects up for 30 s, or a minute and a half if attempts to connect run out of time. Inputs are served meanwhile, until 256 effects wait. While a service is down, each session that owes it an effect has a handover every 30 s.
An earlier build's commands cannot read the new cause of a move.

## Tests
`a_source_whose_calls_go_unanswered_lets_another_host_try` fails without the fix. The finder's case passes with it. That needs root, so it is not among the cases.

## Attacks
With only the source unable to call, a tester's effect was sent after 30 s, and a close that waited for it ended. But with the first fix, two hosts that could not call passed the session back and forth for 130 s, and the third, which could, was never tried.
With turns by number, the third host sent the effect after 60 s. But a service whose handshakes take 18 s or 28 s still got none: counting up to the last failed call, the handover came just as the long handshake ended.
The call that connected had outlasted its lease. Now that the last failure does not count, both get their effect, and `calls_have_been_failing_only_from_the_first_failure_to_the_last` has that failure.
A tester ran both again on real hosts, and each effect was sent. The changed test is as strict, with the same exact values and one more failure.
