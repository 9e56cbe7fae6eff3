Open. **O2920: an input that the app finishes during a close is never reported as `settled`.** Its client is told `closed`, and its last word on the input is `pending`. Nothing is lost.

- **Promise.** An input that is unfinished after 10 s is reported `pending`, and then `settled` ([the terminal's protocol](../../docs/terminal-protocol.md#from-the-terminal)). `pending` means that it "may yet finish or fail".
- **Trigger.** No fault. An input waits for a slow call, an operator closes the session, and the answer comes. The close waits for exactly that answer, so it ends as soon as the input has finished.
- **Harm.** A program that waits for `inputSettled` or `InputSettled` waits for ever, or shows an order as in doubt that was filed. The client's position keeps the input as unsettled.
- **Cause.** A page of pending inputs goes only with the answer to a hello (`owes_page` in `source/channel.rs`). Once the close is final, `Connections::admit` answers the next hello with a bare `Ended(Closed)`, before `on_hello`. It holds that back for a late failure (`may_lack_a_late_failure`), and not for an input that has ended well.
- **Suggested fix.** `closed` is given only when none of the client's inputs is unfinished. So have `Client::refuse` settle all that `PendingReports` still holds before it reports `Closed`. A new connection does not know what an earlier one was told, so it should settle everything up to `saved_through`.

Found by a model, by reading. The case showed it in every run, for the connected clients and for one that returns after the close. The control lets the answer come before the close.

    audit/cases/run O2920
