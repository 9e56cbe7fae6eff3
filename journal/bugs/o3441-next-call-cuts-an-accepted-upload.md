Open. **O3441: the next call resets an upload that the server has accepted and is still storing, after the app was told 200.** The server had 4.2 MB of 11.5.

- **Promise.** `docs/outside-service.md`: "After an early success the rest is still sent", and a host "leaves the earlier requests open".
- **Trigger.** `honours_keys`, a server that gives its success before it has read the body, and a pause of 5 s in that upload. The server repeats its answer for the key and does nothing else, as it must. The app makes another call.
- **Cause.** The repeat's 200 ends the call. The next call then marks the first request as superseded, and `Watcher::look` in `crates/host/src/service/connection.rs` hangs it up, although it has had a success and is the one that the server is storing.
- **Brought in** by [H2720's fix](h2720-repeats-starve-an-upload.md). At `58693543` the server gets the whole body. That build waited longer before it repeated a large call, and never hung up for a later one below its limit of requests.
- **Suggested fix.** Never end a request as superseded if `is_accepted()`. Better still, make no repeat beside a request that has had a success, since the repeat's answer says nothing about the body.

Found by a model, on real processes.

    audit/cases/run O3441

That case is in `66629047` and a fix in `5453bae1`. Both have yet to pass through a full run of CI and be merged.
