Open. **O1426: `resume --drop-event` says that the event is dropped, and the event then runs and makes its effect.**

- **Promise.** docs/sessions.md and the command's own output: `--drop-event` gives the event up.
- **Trigger.** A session is suspended on a timer. It is upgraded to a version whose import calls `turn_continues`, and is resumed with `--drop-event`.
- **Harm.** The command prints "is dropped" and exits with 0. The timer fires, and the service applies the order that the operator gave up. A second form was run once and is not in the case: if an event's step always traps, `--drop-event` also says "is dropped", and the session suspends again each time.
- **Cause,** from reading. `Unfinished::drop_next_event` does nothing while `has_steps`, which an import sets too. The kept event is behind the import's marker.
- **Runs.** It failed 3 of 3, and its control passed each time. The flag is new in this build.

Found by the tester of effects and apps.

    audit/cases/run dropped_event_runs_anyway
