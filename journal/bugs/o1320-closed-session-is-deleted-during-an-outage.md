Fixed. **O1320: a closed session deleted an absent client's outputs while that client had no way to return.** docs/sessions.md gives it 10 s.

## How it showed
A tester saw a client told `discarded` after both stations had been down. By reading, frozen hosts and a gap in coverage did the same.

## Cause
The 10 s ran on the source's clock, whether or not it could serve (`protocol/src/source/disbanding.rs`).

## Fix
If a client may lack outputs, only time in which the source can serve counts, and a gap of over 0.5 s starts it again.
A source takes up to 1.5 s to notice that its stations are silent, so an outage that begins in the last 0.75 s of the 10 can still go unseen.

## Cost
Such a session keeps its disk and memory until service has been back for 10.75 s, or it is closed by force.

## Test
The story `a_closed_session_does_not_count_an_outage_against_an_absent_client`, and `audit/cases/run O1320`.
