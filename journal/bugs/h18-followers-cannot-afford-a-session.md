Fixed. **H18: followers that had no memory for a session were never replaced, and one fault then stopped it for good,** although idle hosts with room were in range. It is what [H3's fix](h3-memory-limit-only-at-admission.md) left.

## How it showed
Found by a tester of the core.

`audit/cases/apps/followers_that_cannot_afford_a_session.py` lets an app outgrow both followers, and then kills its source.

## Cause
- Nothing told the source that a follower could not build a copy.
- A follower took the failure for a sign of a bad base, and fetched one after another.
- A small host that won the election had no copy to cut a base from, and offered newcomers none from a disk.

## Fix
A copy now says when it has failed only for lack of memory. Its member keeps its base, tries again each second, and asks to be replaced as a draining one does, until a copy of its own is hot.
A source in that state has newcomers start from a base that is on a disk already.

The first attempt offered such bases, but began each newcomer's log after them, so that newcomers were replaced again and again.

## Cost
None.

## Tests
The first case, whose `source_emptied` and `source_stays_down` failed with "no service 60 s after one fault". `before_they_are_replaced` failed so with the first attempt.

## Attacks
With no spare host and one that could not afford the session, the source was killed six times, three of them emptied, and then all were restarted. The session was served each time.
A follower that lacked memory became the source once another session had been closed. Nothing was found.
