Fixed. **O3441: the next call resets an upload that the server has accepted and is still storing, after the app was told 200.** The server had 4.2 MB of 11.5.

- **Promise.** `docs/outside-service.md`: "After an early success the rest is still sent", and a host "leaves the earlier requests open".
- **Trigger.** `honours_keys`, a server that gives its success before it has read the body, and a pause of 5 s in that upload. The server repeats its answer for the key and does nothing else, as it must. The app makes another call.
- **Cause.** The repeat's 200 ends the call. The next call then marks the first request as superseded, and `Watcher::look` in `crates/host/src/service/connection.rs` hangs it up, although it has had a success and is the one that the server is storing.
- **Brought in** by [H2720's fix](h2720-repeats-starve-an-upload.md). At `58693543` the server gets the whole body. That build waited longer before it repeated a large call, and never hung up for a later one below its limit of requests.
- **Fix.** A request that has had a success is never ended for a later call. Until its body is delivered it also counts as moving, so no repeat is made beside it.
- **Cost.** If the connection dies silently after an early success, the call waits for that request to time out.
- **Tests.** `an_accepted_upload_that_pauses_is_neither_silent_nor_ended_by_a_later_call`, and the case.

Found by a model, on real processes.

    audit/cases/run O3441
