Fixed. **O1008: a closed session's outputs were unguarded.**

An independent tester of the operator's tools showed it on real processes at `193c9407`. The report and its case were lost, so the present cases were written from the title, and that tester may have met another form.

## How it showed
A closed session stays for 10 s, so that a client can return for its outputs. Meanwhile `host drain` said at once that its hosts may be stopped, and `apply` removed its cell without `--force`.

## Cause
Both took every closed session for one that needs nothing.

## Fix
A member of a closed session counts as needed until every client has confirmed its outputs, or the session is deleted. `apply` waits for that, so that it can still follow a `close` in a script.

## Cost
After such a close, a drain, a SIGTERM or an `apply` that removes the session's site, cell or hosts takes about 10 s longer.

## Test
`audit/cases/run O1008`.
