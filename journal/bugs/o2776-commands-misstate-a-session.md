Fixed. **O2776: three commands misstate a session.** A model found all three.

| What happened | Cause | Fix |
|---|---|---|
| `restore` did not say that its session was suspended | It never looked at the new session's state | It says so, and has `state` in JSON. The event that is tried again may not have failed yet, so it also says when the original was suspended |
| `resume` spoke of a recovery when only the stations had been emptied | Both waits are the state `Unmarked` | It tells them apart by whether the crew is confirmed, and names `--disks-are-current` |
| At a close, the app got no result for a call behind an unknown one | Such calls were ended only after turns had stopped | They are ended as soon as the app awaits nothing else, so after its last turn, in which it may give the unknown one up |

The ledger forgets a call once the app has had its result, and the session would then have been deleted with an order unsent. So `Note::UnsentAtClose` remembers it, and the session still stays `unsaved`.

## Cost
A note and a field of version 7. An app that makes such a call again each time is told 256 times.

## Tests
`audit/cases/tools/commands_misstate_a_session.py`, and the stories `a_close_keeps_a_call_that_it_could_not_send` and `the_last_turns_own_call_has_its_result_behind_an_unknown_one`.
