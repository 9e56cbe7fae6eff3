Open. **O2662: a planned handover can cost a watcher that keeps up a second of video.** With 5 Mbit/s of video and key frames of 120 kB on a link of 10 Mbit/s, about one move in seven drops a key frame, and so the 20 to 30 that depend on it. With no limit on the link, 56 moves dropped none.

- **Trigger.** A move while a frame is on its way that takes over 40 ms on the link to the ground.
- **Cause.** By reading, `Watcher::take_committed` in `crates/protocol/src/source/watcher.rs` starts a new source with only the last 40 ms (`OVERLAP`). `TransientReceiver::handle` drops the old source's pieces when the stream changes.
- **Suggested fix.** Put each track's last whole number in the hello, and start from there. Members keep 0.4 s anyway.

Found by a model, on real processes at `58693543`. Whether a move meets a key frame is chance, so the case moves until one does, up to 100 times.

    audit/cases/run O2662
