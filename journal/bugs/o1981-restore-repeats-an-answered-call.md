Open. **O1981: `close --save` waits for an open call's success, and `restore` then makes that call again.** With no fault, a server that ignores `Idempotency-Key` stores the order twice.

- **What is documented.** `saving.md` says so, and the restore reports it. `outside-service.md` names only faults and 5 s of silence as causes of a repeat.
- **Cause.** With `--save` the app is not given its answers. The log keeps the answer of a rejection, and of a success only that it came. So the restored session has to ask again.
- **Fix to try.** Keep a success's answer as a rejection's is, or give the app its answers before the save.

It is what is left of [O1813](o1813-handover-repeats-a-call.md)'s kind. Found by calling such a server during each command in turn.

    audit/cases/run O1981
