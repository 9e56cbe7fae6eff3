Fixed. **O1724: `resume --drop-event` exited with 0, and the event ran, if the session had only been waiting for memory.**

Found by the tester of apps and clients. It is another form of [O1426](o1426-dropped-event-runs-anyway.md).

## Cause
The source refused the request. The command went on asking, and the session's own retry, every 5 s, ended the suspension. `ask_until_changed` in `session/resume.rs` took any end of the suspension for success.

## Fix
With `--drop-event`, a refusal stands although the suspension has ended. A source also refuses the request once the session is no longer suspended.

## Cost
If a source is lost just after it has dropped the event, the repeated request can be refused. The command then fails, and says only that this request dropped nothing.

## Test
`audit/cases/run O1724`.
