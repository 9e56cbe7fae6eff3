# Repeating a call to a service

## The problem
Effects had been tried only against sinks that answer at once. Against ordinary services, three rules were wrong: a 409 was final ([O149](bugs/o149-conflict-for-an-applied-effect.md)),
a request was dropped after 5 s ([O152](bugs/o152-slow-call-repeated-for-ever.md)), and every failure was repeated after 100 ms ([O156](bugs/o156-no-backoff.md)).
All three are about what a caller knows of its earlier requests, so they have one design.

## Whether a 409 is the real answer
| Option | Verdict |
|---|---|
| Repeat every 409 | A true conflict never arrives |
| Repeat a 409 that has `Retry-After` | A service need not send it, and may send it with a true conflict |
| Repeat every 409 for a fixed time | Every true conflict is late, and holds up later effects |
| Put off the fence until the call ends | The sky sets a fence's time, and a call may take minutes |
| Forward the old source's answer | Up to 64 KiB, reliably, from a host that is leaving. The service repeats its answer anyway. That proved untrue of most, so [it is now done too](answers-across-handovers.md) |
| **Follow the requests** | Chosen. The others were reasoned about, not built |

The fence says whether a call is running, and the old source's reports say when it has ended. Reports repeat, so a lost one needs no care. The successor then asks again and gets the stored answer.
For an attempt that ends within its 5 s, the service never sees two requests at once, so it does not matter how it would have answered them. A bare conflict on a first attempt is believed at once.

Only when an answer was lost is there doubt, and it lasts for the 5 minutes that a request may take.
At first a plain 409 was doubted for 25 s, five times the longest call that used to work, which gave [a wrong answer](bugs/o175-plain-conflict-outlasts-the-doubt.md).

The first version let the old source fall silent after its 5 s. By reading, a call of over 30 s and a planned move then still gave the wrong answer, with no fault. Now the request counts as open until the old host says otherwise.

This state belongs to the host, and not to the source or the log. A call outlasts its term, and a logged note would cost a commit for each attempt and a change of format.
The price is that a `Retry-After` is forgotten when a source is lost, which costs the service one early call.

## One rule, by when a request was sent
That design still gave false answers in five ways (O921 to O924). The host's threads chose among their requests' answers, and the protocol then judged the survivor by what was open when it *arrived*.
Now the host only reports how each request ends. `Attempts` notes what else may have been running when each was sent, and `attempts/verdict.rs` is the whole rule.

| Option | Verdict |
|---|---|
| Discard every answer that overlapped another request, and ask again | A service that keeps no answers and takes over 5 s would be asked for ever. So the first request's answer is kept, and no new request goes out while later ones end |
| Never believe an answer that says "in progress" | A stored error such as "cannot cancel: job in progress" would stop a session's effects for good. Words are believed after 5 minutes. Only 409 or 423 with `Retry-After`, the documented form, never is |
| Keep the doubt of 25 s after a prompt 502 or 503 | It gave O924. Removed |
| Doubt every first conflict, for gateways that repeat | Every true conflict would wait 5 minutes. A bare 409 behind such a gateway is still taken for true |

These were reasoned about, not built. `attempts/schedules.rs` runs 3,000 seeded schedules against the rule that was. No message or stored format changed.

## A former source that leaves the crew
At first it just stopped reporting, which was thought to cost only time. It gave [a false answer](bugs/o1160-released-source-abandons-its-call.md), or [held a true one up](bugs/h1161-released-source-blocks-an-answer.md).

| Option | Verdict |
|---|---|
| Keep it in the crew | The sky says when a voter must go, and a call may take minutes |
| Release it, and have it go on reporting | It would need a second way to find the source, and a drain a second thing to wait for |
| Have it put off its own release | It cannot tell whether the source has heard of the request's end |
| **Report in its probes, and have the source put off the release** | Chosen, and the only one built. Probes already follow the crew and repeat, and a release answers a probe, so the source has heard of the end |

## Slow calls
A limit that doubles hangs up on a request whose answer is on its way. That makes doubt with no fault, and a service that stops work when its caller leaves would need 5 + 10 + 20 + 40 + 60 s for a call of 60.
One long limit makes a dead connection cost minutes. So the call is repeated after 5 s, as it always was, and the first request stays open on its own thread. A call of 6 s is answered in 6 s.
Waits are half of the silence so far, so about a dozen requests are open at most. Each has its own lease. With the one shared gate, a request left behind while connecting could have gone out under a later call's lease.

## The key stays without quotes
The Idempotency-Key draft makes the value a quoted string. Statite's documents give it as `SESSION/NUMBER`, and all three services written from them here (the lab's, the audit's and the commands' tests') compare or parse exactly that.
A service that treats the key as opaque would take `"k"` and `k` for two keys, and apply twice any effect that was unanswered at an upgrade, or is in an older save. Sending both makes a list, which neither kind accepts.
Quoting only new sessions' keys avoids the second problem and not the first. A strict service refuses the plain key with 400, which is seen at once and applies nothing.
So the form stays ([O176](bugs/o176-key-without-quotes.md)). Named services have no old keys, and can quote theirs from the start.

## Malformed answers
The client is `ureq`, and `trim.rs` only tidies what it would reject. A stricter library would reject more. No record says which forms were last seen to be repeated for ever, so the fix is a general one:
the status line is rewritten, no header can fail an answer, and a body that breaks four times ends as a cut one with the true status. Only an answer with no status is still repeated, and that is reported as stuck.

## For several services
`Attempts` and `Requests` each describe one queue, and would be kept by service. A deadline is an event beside them, and need not end a request.

## Left alone
- Waits have no jitter, so sessions that fail together repeat together.
- A service that does not store its answers, and takes over 75 s, is called again by each source.
