Fixed. **T3443: behind a proxy that buffers bodies, a large call to a service that honours keys is slowed by its own repeats, and misses a deadline that the last release kept.** An upload of 11 MiB that takes 18 s at 5 Mbit/s was sent three times, and ended as unknown at its deadline of 26 s.

- **Promise.** `docs/services.md`: a call that the server answers is answered. The outcome is true, but there was no fault.
- **Trigger.** `honours_keys`, and a proxy that takes the whole body at once and needs over 5 s to pass it on.
- **Cause.** `Repeats::on_request` in `crates/protocol/src/senders/repeats.rs` no longer allows for the body's size, and such a proxy shows no progress. Repeats go after about 5 and 15 s, and share its link.
- **Brought in** by [H2720's fix](h2720-repeats-starve-an-upload.md), whose cost names the earlier repeat but not the lost answer. At `58693543` there is one request, which is answered after 18 s.
- **Fix.** A call is repeated at the later of 5 s after the last progress and the allowance of `58693543`, which is 1 s more for each 512 KiB.
- **Cost.** A dead connection holds a call of 11 MiB for 27 s, as it did then. A proxy that passes on less than about 4 Mbit/s still brings repeats.
- **Tests.** The case.

Found by a model, on real processes.

    audit/cases/run T3443
