Fixed. **O1981: `close --save` waited for an open call's success, and `restore` then made that call again.** With no fault, a server that ignores `Idempotency-Key` stored the order twice.

It is of [O1813](o1813-handover-repeats-a-call.md)'s kind. Found by calling such a server during each command in turn.

## Cause
There were two. A success was logged only with its turn, so of one that a suspended or closing app had missed, the log held at most that it came. And `close --save` made its save as soon as turns stopped, before an open call had ended.

## Fix
While the app is suspended or its turns have stopped, each success is noted in the log with its body, as a rejection always is. The ledger keeps it until the app has had it, so it also outlasts a power cut during a suspension. That is at most 256 answers of 64 KiB.
`close --save` first waits for the answers, for up to `--wait`, unless the service is down.

A replay that has diverged keeps none from that point on, since a number may then be another effect's.

| Option | Verdict |
|---|---|
| Give the app its answers before the save | Misses a suspended app, and the last effect of one that polls |
| Wait for a service that is down, too | Delays the save that an operator needs before forcing the close |
| Save again once the answers are in | A save never replaces anything |
| Pass successes on in tombstones, as rejections are | Those keep 4 KiB of bodies. A cut success is worse than a repeat for a service that honours keys |

These were reasoned about, and only the fix was built.

## What is left
An effect that succeeds only after the save was made is called again by a restore of that save. That takes a plain `session save`, a service that is down at the close, or a call that outlasts `--wait`.

## Tests
`audit/cases/run O1981`, and the stories in `finishing.rs`.
`a_restored_app_is_given_the_answers_that_came_during_the_close` demanded three repeats. It now demands none, and that the app has its answers with the service down.
O40's case no longer leaves the restored app waiting for its answer, so it has a second that does.
