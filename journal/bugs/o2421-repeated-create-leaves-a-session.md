Fixed. **O2421: a creation that a power cut interrupts, and that is repeated, leaves its first attempt as a `disputed` session.** Nothing is lost.

- **Trigger.** Hosts and stations lose power after the founders have stored a new session, and before a station has noted anything of it. The command, or the request to the HTTP API, is repeated and succeeds.
- **Harm.** The first attempt stays on three hosts and goes on moving, until an operator closes it by force. `statite status` fails meanwhile.
  **Its name now leads to the new session,** so give its id for the forced close. The API does not list it.
- **Cause.** `Operator::close_abandoned` records the close at the stations only. The crew then takes its own disks for backups of a closed session, which are kept on purpose, although this one is proved never to have run.

Found in a model's record of the API's answers under random faults. Power cuts 20 to 80 ms after the name was recorded showed it in 8 of 12 tries.

## A first step
`status` and `session list` name a waiting session by its id whenever another has its name.

## Tried, and taken out
For a short time `create` deleted the first attempt, once every station had refused it a first note (`02ec7d2c`). That rests only on the stations' word.
If both go back to backups from between the naming and the first note, a session with acknowledged inputs looks the same, and was deleted where it had been closed and kept. A reader found that, and `audit/cases/run O2422` guards against it.
A fix must also see that no holder's log has anything that a client did. The API's credential may delete nothing, so the hosts would have to do it.

## Fix
The command that takes the name over also sends the first attempt a plain close, which the API may do. A source that is asked to close, whose stations have its close, and whose own log has only its founding entries, deletes the session.
That adds up to 5 s to such a creation. A first attempt that has no source at that moment stays until it is closed.

    audit/cases/run O2421
