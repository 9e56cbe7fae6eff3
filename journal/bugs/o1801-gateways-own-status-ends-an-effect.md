Fixed. **O1801: a gateway's 521 dropped effects, and its 524 had them applied out of order.**

Found by a tester who put a service behind a gateway that answers as Cloudflare does.

## Cause
Only 502 to 504 were known to come from a gateway. Any other status was logged as the service's rejection, and the next effect was called.
A second list, of the statuses after which the request may still be running, lacked them too.

## Fix
509, 511, 520 to 530, 598 and 599 are treated as 502 is. The second list now names the two statuses that do show a request to have ended, 425 and 429, so the two lists cannot drift apart.

| Option | Verdict |
|---|---|
| Only 520 to 524 and 530 | 525 and 526, a failed handshake with the origin, drop an effect in the same way, and so do proxies' 598 and 599 |
| Every status from 500 | A service's own 500 would hold all later effects for good, and apps are promised it |
| Every status that is not registered | Services invent statuses too. A held effect is shown as stuck, but it needs a change of the service to end |
| A list in the manifest | Nobody knows to set it before the first loss |
| 407, 421, 460, 499, 561 | Left to the app. They mean a wrong set-up, as a gateway's 401 or 404 does, or that the caller had hung up, which a host then never reads |

These were reasoned about, from the meanings that those statuses commonly have. No real gateway was run.

## Cost
A service that uses one of these for a final error of its own now has a stuck call.

## Tests
`audit/cases/run O1801`, and `a_conflict_is_believed_at_once_unless_an_earlier_request_may_be_running` for the doubt.
