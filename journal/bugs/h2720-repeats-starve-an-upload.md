Fixed. **H2720: a large call to a service that honours keys never ends on a slow link, because its own repeats fill the link.** A photograph of 8 MiB at 720 kbit/s is answered after 124 s without `honours_keys`. With it, the app had nothing after 800 s and 12 requests, and every later call waited.

- **Trigger.** `honours_keys`, and a link to the service of under about 3.5 Mbit/s.
- **Cause.** `Repeats::on_request` in `crates/protocol/src/senders/repeats.rs` allows 1 s for each 512 KiB, and takes an upload that is still moving for silence. The copies share the link, so each runs into `LONGEST_REQUEST`.
- **Fix.** [The connection](../one-transport.md) reports when the peer has acknowledged or sent more bytes, and a call is repeated only 5 s after the last such report, by whichever host is source. A repeat that is still uploading when the next call begins is hung up, unless it has had a success.
- **Cost.** One `ioctl` every half second for a request that takes longer than that. A proxy that takes the whole body at once and passes it on slowly still looks silent, so [the allowance for a body's size stays](t3443-buffering-proxy-brings-repeats.md).
- **Tests.** `a_call_is_repeated_after_5_s_without_progress_and_no_sooner_wherever_the_session_is`, `progress_is_reported_while_the_server_reads_and_a_later_call_ends_the_upload`, and the case.

Found by a model, on real processes at `58693543`.

    audit/cases/run H2720
