Open. **O934: What a `queueMicrotask` callback did before it threw is lost.**

**Promise.** Q76: after `resume`, "every callback has run once, and what one did before it threw stands". `queueMicrotask` exists, though javascript.md does not list it.

**Trigger.** A timer, or a handler that another input wakes, queues a callback that stores a note and then throws.

**Harm.** The session is suspended, and after `resume` the note is gone. No input is reported as failed. With `Promise.resolve().then` the note stands.

**Cause** (read). The exception comes out of the job, so `run_job` (`sdk/js/runtime.c:299`) fails the turn. The retry takes that for exhaustion, and drops the job at the second strike (`:457-460`).

**Runs.** Each form 3 of 3. The control passed 3 of 3.

**Fix to try.** Define `queueMicrotask` in the prelude by way of a promise, or delete it.

Found by a tester who followed up others' leads.

## Test
`audit/cases/run js_microtask_that_throws_is_undone`. Line numbers above are those of `193c9407`.
