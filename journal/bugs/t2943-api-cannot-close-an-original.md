Partly fixed. **T2943: the API can never close a suspended original whose restored copy has had one of its effects rejected.** Each request gets 503 and "it may still close by itself. Try again". The command closes it at once, with no flag.

- **Promise.** [api.md](../../docs/api.md#what-its-credential-can-do): the credential can "close any session". If a 503 lasts, its message says what an operator must do.
- **Trigger.** No fault of the cluster. A session is suspended with an unanswered effect, saved and restored. The service then rejects that effect.
- **Cause.** `Operator::close_stopped` in `crates/admin/src/rejections.rs` first sends `Request::LogRejections`, which `Call::is_open_to_api` does not allow. The refusal becomes `CallError::Unlogged`, which `Closer::ask` takes for a close that has been asked for.
- **Fixed so far.** The refusal is passed on, and the 503 comes at once and says that an operator must run `statite session close`. api.md has the exception.
- **Left.** The API still cannot close it. With `LogRejections` its credential could invent a rejection, and so drop an effect that a close must deliver. The source would have to read the other sessions' rejections itself.

Found by a model, by reading the code, and shown on real processes.

    audit/cases/run T2943
