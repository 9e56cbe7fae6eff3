# Answers across handovers

## The problem
A successor waited for its predecessor's call to end, and then asked the service again ([O1813](bugs/o1813-handover-repeats-a-call.md)). That is right only for a service that keeps its answers by key, and most do not.
An answer can miss the log in four ways with no fault: it comes after the fence, it is queued behind other turns, its rejection's note is not logged yet, or a successor that has it hands over in its turn.

## Options
| Option | Verdict |
|---|---|
| Put off the fence until the call ends | The sky sets a fence's time, and a busy app always has a call open |
| Put the answers in the fence and the reports | The pause would wait for up to 64 KiB for each, and reports would repeat them every 45 ms |
| The old source sends them until they are acknowledged | It must find each new source, and know what that lacks |
| Log every answer as a note when it comes | A second commit for each call, and it covers only the answers that come before the fence |
| **Say how far the answers go, and let the source fetch them** | Chosen, and the only one built. Fences, reports and probes already reach the source, and gain a few bytes. The source asks for one answer at a time, and the host that replies needs to know nothing |

The source fetches all that it lacks at once, and not as each is due. Otherwise a session that may not call, such as one that has given up its state, could never release a former source.
It keeps what it has fetched, so each source needs only its predecessor and a host whose request is still open.

## Which answers count
- **A success counts from any host, in any term,** if its key is the effect's. It is what the service would repeat. So a source that was only cut off can still save its successor a call.
- **A rejection counts only if no host has called since,** which only an unbroken chain of fences can show. Host A gets a gateway's 500 and is cut off. B calls, has the effect applied, and is lost. A's 500 would then be a false answer.
  The first sketch treated both alike. `a_rejection_does_not_count_once_another_host_has_called_its_effect` is that history.
- **A request outlives its term on its own host too.** When a session moved away and back during a call, the host discarded its own answer as an older term's. A request now stays current until some host makes another.

A host that falls silent is waited for during 2 s, as for its call, and a fence passes on what is left of that. One that is heard and does not reply is given up after 10 s. The service is then asked again.

## Cost
An answer that comes after the fence reaches the app after the next report and one round trip between the hosts, in place of that report and a second call. Answers stay in memory until they are committed, and share their bytes with the queued events.

## Left alone
- A fence can fall between a request's headers and its body. The lease then stops the body, and the successor calls again. The server has had no whole request. A service that is called at most once will need that request finished, or its outcome reported as unknown.
- While its own repeat of a slow call is in its attempt, a source does not take the first request's answer from another host. That costs up to the attempt's length.
- `attempts/kept.rs` knows one queue. With several services it would be kept by service, as `Attempts` would.
