Open. **O2921: a client that joins afresh after it has expired gets different transient outputs under numbers that it has already had.** Each track starts again at 1, with `missed` 0. Ordinary outputs go on with higher numbers, as promised.

- **Promise.** No client sees two different outputs with the same number. "The outputs for one client on one track are numbered from 1, whether or not it is connected" ([live data](../../docs/live-data.md#transient-outputs)), and `client.ts` says that the number "counts all that the app has sent to this client on the track".
- **Trigger.** No fault. A headset is away for `client_expiry`, an hour by default, and joins afresh. By reading, `fell_behind` does the same.
- **Harm.** Our clients deliver the outputs. A program that keeps the newest overlay by its number, across its `Session` objects, ignores the new ones until they pass the old count. Without a removal, the numbers do go on.
- **Cause.** `Clients::remove` in `ledger/clients.rs` drops the account with its `TrackCounts`, and `EndedStream` keeps only the ordinary stream's numbers. `reopen_account` then starts from `TrackCounts::after`, which is zero on every track.
- **Suggested fix.** Keep the tracks' counts in `EndedStream`, and give them to the reopened account. That changes `Note::Readmitted`. The cheaper course is to say in live-data.md and both clients that tracks start again at 1 when `missed` is set.

Found by a model, by reading. The case showed it in every run. In the control the client is only away.

    audit/cases/run O2921
