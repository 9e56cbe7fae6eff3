Open. **T910: One silent headset makes a default `session close` exit with 1.**

**Promises:** Q86 ("a close waits 2 s for a silent client"), and by the same cause Q55 ("silent for 2 s is away"). Time only: nothing is lost.

**Trigger.** No fault of the cluster. A headset that is owed an output stops reading and answering pings, and its TCP connection stays open, as when it leaves radio cover. An operator closes the session.

**Harm.** The close waits over 10 s, so with the default `--wait 10s` it exits with 1, and `close --save && restore` stops halfway. It closes by itself soon after. The random load met this about 50 times.

**Cause.** The terminal goes on saying hello for the headset until `SILENCE_LIMIT` (10 s, `crates/terminal/src/bridge.rs:27`). Each hello restarts the 2 s in `crates/protocol/src/source/collectors.rs:38`.

**Runs.** 3 of 3. The control, whose headset hangs up, passed 3 of 3.

**Fix to try.** Have the terminal stop its hellos, or flag them, once its headset has sent no frame for 2 s. If 12 s is meant, say so and make the default wait longer than that.

Found by the tester who checked clients' records under faults.

## Test
`audit/cases/run silent_headset_holds_up_a_close`. Line numbers above are those of `193c9407`.
