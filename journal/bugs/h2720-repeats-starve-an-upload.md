Open. **H2720: a large call to a service that honours keys never ends on a slow link, because its own repeats fill the link.** A photograph of 8 MiB at 720 kbit/s is answered after 124 s without `honours_keys`. With it, the app had nothing after 800 s and 12 requests, and every later call waited.

- **Trigger.** `honours_keys`, and a link to the service of under about 3.5 Mbit/s.
- **Cause.** `Repeats::on_request` in `crates/protocol/src/senders/repeats.rs` allows 1 s for each 512 KiB, and takes an upload that is still moving for silence. The copies share the link, so each runs into `LONGEST_REQUEST`.
- **Suggested fix.** Count silence from the last byte that the peer took (`SIOCOUTQ`), and never have two bodies on their way.

Found by a model, on real processes at `58693543`.

    audit/cases/run H2720
