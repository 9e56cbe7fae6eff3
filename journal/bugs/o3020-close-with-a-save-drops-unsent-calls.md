Fixed. **O3020: if a named service is down for a moment, `close --save` drops every waiting call at once, deletes the session and exits with 0. The restored session does not send them either.** `58693543` delivered them.

- **Promise.** A call that a close ends as not sent keeps the session as `unsaved` ([services](../../docs/services.md#the-last-turn)), "unless a save holds that. A restored session carries on with them" ([sessions](../../docs/sessions.md#closing)).
- **Trigger.** The server refuses connections for 2 s, as at a restart. `close --save`, which is the first half of every restore, comes meanwhile. Three calls without a deadline are waiting. It makes no difference whether the service honours keys.
- **Harm.** The close is over in 0.4 s, and the server never gets the three orders. The restored app is told that they are unknown, so it cannot safely make them again, and its later calls wait behind them.
  Only the close's own text names them as not sent. `restore` says that they may have been carried out, and a repeated close says nothing once the session is deleted.
- **Cause.** The fix of [O2645](o2645-close-does-not-end-an-unsent-call.md) brought it in. `Pending::send` in `source/calls.rs` calls `stop_if_unreachable` as soon as turns have stopped, on the ground that the server "has had 5 s or its `closing_time`". With `--save`, turns stop at once, so it has had no time.
  `Ledger::has_failure_beyond` then ignores the failure because `closes_with_save` is set. That is right for effects, whose rejections a restore finds. But a restore makes each call without an answer unknown.
- **Fix.** A close for a save delivers its calls when the server returns, as in `58693543`. The save is still made meanwhile, and `--force` ends it.

Found by a model that tested the fixes since `58693543`.

    audit/cases/run O3020
