Open. **T2943: the API can never close a suspended original whose restored copy has had one of its effects rejected.** Each request gets 503 and "it may still close by itself. Try again". The command closes it at once, with no flag.

- **Promise.** [api.md](../../docs/api.md#what-its-credential-can-do): the credential can "close any session". If a 503 lasts, its message says what an operator must do.
- **Trigger.** No fault of the cluster. A session is suspended with an unanswered effect, saved and restored. The service then rejects that effect.
- **Cause.** `Operator::close_stopped` in `crates/admin/src/rejections.rs` first sends `Request::LogRejections`, which `Call::is_open_to_api` does not allow. The refusal becomes `CallError::Unlogged`, which `Closer::ask` takes for a close that has been asked for.
- **Suggested fix.** Keep the limit, since that request gives an app an answer. Pass the refusal on, tell the caller that an operator must run `statite session close`, and add the exception to api.md.

Found by a model, by reading the code, and shown on real processes.

    audit/cases/run T2943
