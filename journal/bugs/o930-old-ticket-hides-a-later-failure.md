Open. **O930: After `upgrade --fail-unfinished`, a later input's failure is never reported.**

**Promises:** Q52 ("every failure is kept for its client"), Q53 (`pending` is followed by `settled`), Q101.

**Trigger.** No fault. An app has an unfinished input, and is upgraded with `--fail-unfinished`. Its work and timers carry over, as the documents say they may, so the new version later calls `input_ended` for the old ticket.
At that time another input is unfinished. The random load met this by itself (seed 801).

**Harm.** When the app fails that other input, the call is silently dropped. Its client holds an acknowledgement, never gets `failed`, and after 10 s is falsely told `pending`, which never settles. `session show` counts it as pending too.

**Cause.** `crates/membrane/src/membrane.rs:213`: `input_ended` keeps only a count of unfinished inputs, lowers it for any ticket, and emits nothing once it is 0. `wasm/upgrade.rs:102` resets that count.
So the old ticket uses up the new input's count. By my reading, ending any ticket twice does the same.

**Runs.** 3 of 3, and once in the random load. The control, which does not end the old ticket, passed 3 of 3.

**Fix to try.** Keep the set of open (client, ticket) pairs in the membrane's state, and ignore an ending that is not in it. Old logs must still replay, so it needs a new tape version.

Found by the tester who checked clients' records under faults.

## Test
`audit/cases/run old_ticket_hides_a_later_failure`. Line numbers above are those of `193c9407`.
