Fixed. **O2081: a call could be sent long after its deadline.** An order that was good for 5 s could be carried out after a power cut of an hour, and a service that honours keys could get a repeat after it had forgotten the key.

Found by reading, before any release had it.

## Cause
A new source took a call's age from the session's uptime. That stands still in a power cut, a suspension, an outage of the stations and a close.

## Fix
An entry whose turns make a call with a timeout has the source's wall clock, and later sources go by their own. A wrong clock moves a deadline, and makes no outcome false.

| Option | Verdict |
|---|---|
| Log the time with the first claim, or in a note after the commit | A power cut just before that note leaves the age unknown |
| Take the greater of that age and the uptime's | It helps only on a host whose clock is slow, and needs uptime to be logged while any call is open |

## Tests
`audit/cases/run O2081`, and `a_deadline_passes_during_a_power_cut` among the stories.
