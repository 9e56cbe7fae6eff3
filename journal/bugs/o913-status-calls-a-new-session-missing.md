Fixed. **O913: `status` says that a healthy new session has lost all its data.**

**Promise.** Q105, Q7.

**Trigger.** One host is down, so `status` waits 1.5 s for it. A `session create` finishes in that time.

**Harm.** `status` reports "job is missing, and waits for an operator, because the hosts that last held it have none of its data". sessions.md advises `close --force` for that state. The next `status` is right.

**Cause.** `crates/cli/src/commands/status.rs:60-61` reads the hosts and then the stations, and `Survey::unheld` (`crates/admin/src/names.rs`) takes whatever only the later reading has for missing. `session list` has the same order. It is also the root of slow_restore_closes_its_rival.

**Runs.** 5 of 5. Control: 0 of 4.

Found by the tester of the operator's tools.

## Fix
If stations list a session that no host holds, the hosts that answered are asked again. Every command does this through `Operator::add_records`.

## Cost
Two more rounds to hosts, only while some session is unheld.

## Test
`audit/cases/run status_calls_a_new_session_missing`. Line numbers above are those of `193c9407`.
