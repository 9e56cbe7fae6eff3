*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **O554: the HTTP API showed a closed session as open while its hosts restarted.** It never ran again, and nothing was lost. No release had this.

## How it showed
`audit/api_requests.py`, with seed 75293, killed all hosts just after a close. The next list had the session as `recovering`.

## Cause
A host that has restarted does not know of a close until it has replayed the log. The stations knew, but a list asks them only for open sessions, and a search by id does not ask them if a host has the session.

## Fix
For each session that hosts hold without a current source, the API reads the stations' record. If no station of its site answers, the request fails with 503. That also keeps [O531](o531-withdrawn-session-is-founded.md)'s leftover out of the list.
The test is the case `a_closed_session_stays_closed_while_its_hosts_restart`, which failed two runs of three without the fix. No test covers the 503.

`statite session list` shows what hosts hold, closed sessions included, and still calls such a session `recovering`.
