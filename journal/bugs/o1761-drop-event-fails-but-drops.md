Fixed. **O1761: `resume --drop-event` can fail although it has dropped the event.**

- **Promise:** the command says that the event "is dropped, unless this command fails".
- **Trigger:** a later event suspends the session again before the command looks.
- **Harm:** a repeat of the failed command drops another event.
- **Cause:** `resume.rs` takes its status only from whether the session runs afterwards.
- **Fix:** once a source has agreed to the drop and that suspension has ended, the command says so and exits with 0.
- **Cost:** a script must read `resumed` in the JSON to know whether the session runs.
- **Runs:** 3 of 3, and 1 of 1 on the previous build.

Found by the tester of apps and events. `audit/cases/run drop_event_fails_but_drops`
