Open. **O175: if a source is lost during a call that then runs for over 25 s, a plain 409 for its repeat reaches the app,** although the effect is applied later.
With `Retry-After`, or words such as "in progress", it takes 5 minutes. A status other than 409 or 423 with neither is believed at once. A former source that leaves the crew during its call counts as lost.

## Why it stays
Take two histories. In one, the lost request ended with a true 409, which the service repeats. In the other it is still running, and the service gives the same bytes for that reason.
The only host that could have heard the difference is gone. Any limit is wrong for the second if it runs longer, and no limit blocks the first for ever.

## What was done
[Hosts follow their requests](../repeated-calls.md), so time decides only when nobody is waiting for the first request any more. A service avoids this by holding a repeat until the first request ends, or by answering it with 425, 429 or 503.
