Open. **H2783: the Rust client's first `send` never returns, and hides the refusal, if the client joins afresh and is not served.** With `Start::Fresh` it is refused after 1.8 s. A program with one thread cannot see the refusal or renew its token.

- **Trigger.** `Start::Afresh`, with an expired token or during an outage.
- **Cause.** `offer` in `crates/protocol/src/client/mod.rs` answers `Full` while `is_afresh`. `send` in `crates/client/src/session.rs` waits on `Full`, and stops only for a refusal that cannot reopen.
- **Suggested fix.** While the client has no position, have `send` return any refusal that is in force, as `wait_until_saved` does.

Found by a model, on real processes at `58693543`.

    audit/cases/run H2783
