Open. **T3041: one far client makes the back-off hold a session on a host that another client cannot hear, and that client is refused.** Nothing is lost.

- **Promise.** There is no refusal after one fault if there is a standby, and one fault costs at most 2 s ([promises](../../docs/promises.md), 11).
- **Trigger.** One station is 0.4 s from every host, each way, for 36 s. Its client is served throughout, and never refused. Then the source's link to the other station fails, with three good hosts in range.

| The near client's link | `58693543` | Now |
|---|---|---|
| Is cut | Moves in 1.0 s, with no refusal | Refused, with an outage of 3.0 s. By reading, that grows to about 10 s once the far client has been there for 4 minutes |
| Is 2 s late | The same | Refused, and the session had not moved after 25 s. By reading, it stays for up to 60 s here, and later up to 240 s |

- **Cause.** Since [T2621](t2621-late-ground-link-keeps-the-session.md), the far client complains all the time. That causes a futile move at once and another after 30 s, and the count is never cleared. The session has one count of `Trouble::Unheard`, so the waits of [T2741](t2741-late-station-keeps-its-sessions-moving.md) apply to a new complaint of any other client.
- **The fixes brought it in.** T2741's stated cost is only for a client that two hosts in a row have failed.
- **Suggested fix.** Hold a source only against the clients whose complaints it inherited. In `Complaints`, note each client that this source has served without a complaint for a second or so. If one of those complains and a follower hears it, give `Reason::Unserved` after `HAND_OVER_AFTER_COMPLAINT`, whatever the count. The successor inherits that complaint if the move was futile, so it is held as now.

Found by a model, on real processes. In the control both stations are near.

    audit/cases/run T3041
