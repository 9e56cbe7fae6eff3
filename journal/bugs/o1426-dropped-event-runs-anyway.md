Fixed. **O1426: `resume --drop-event` says that the event is dropped, and the event then runs and makes its effect.**

- **Promise.** docs/sessions.md and the command's own output: `--drop-event` gives the event up.
- **Trigger.** A session is suspended on a timer. It is upgraded to a version whose import calls `turn_continues`, and is resumed with `--drop-event`.
- **Harm.** The command prints "is dropped" and exits with 0. The timer fires, and the service applies the order that the operator gave up. A second form was run once and is not in the case: if an event's step always traps, `--drop-event` also says "is dropped", and the session suspends again each time.
- **Cause,** from reading. `Unfinished::drop_next_event` does nothing while `has_steps`, which an import sets too. The kept event is behind the import's marker.
- **Runs.** It failed 3 of 3, and its control passed each time. The flag is new in this build.

Found by the tester of effects and apps.

## Fix
The kept event is dropped wherever it waits. That is a new note, `EventGivenUp`, since logs that have the old one must replay as they ran.

In three other forms nothing can be dropped, and the source now refuses the flag, says why, and stays suspended:

- The app has handled a part of the event and has steps left. To skip those would leave it in the middle of that event: the JavaScript runtime would never run a promise's job again. An upgrade abandons them.
- A command has failed at the end of a sleep, which begins again. It would otherwise never wake. This form was found by reading.
- The event only waits for the hosts' memory. It used to run if it then found some. This form was found by reading.

## Cost
A source that has run no batch logs an empty entry before it can answer.

## Tests
`a_session_stays_suspended_if_the_event_to_be_dropped_would_run_all_the_same`, and:

    audit/cases/run dropped_event_runs_anyway
