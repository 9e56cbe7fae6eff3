Fixed. **T2742: a delay to the ground that rises over seconds shrinks a stream to its least window.** A client that sends 300 kB a second fell 10 s behind, and was refused 12 times while it was being served. The same delay at once leaves it 1.5 s behind.

- **Trigger.** The delay rises to 200 ms each way in 3 s, or wanders up to that. A rise of 10 ms a second does no harm.
- **Cause.** By reading, `on_round_trip` in `stream/path.rs` believes a probe only the first time that a calm stream is held back. The rest of the rise passes for the stream's own queue, and the window falls to 12 KiB.
- **Fix.** The window is never below what the link has just been seen to carry in 30 ms, and follows the best report of each round trip. A stream that had room to spare believes each probe, until one finds a queue of its own. [The design](../a-backlog-always-drains.md) has the numbers.
- **Cost.** Hellos can be slower if a link suddenly narrows under several streams. What is left of the bug on narrow links is in [T15](t15-window-shrinks-on-a-longer-path.md).
- **Tests.** The cases below, `no_form_of_delay_starves_a_stream_on_a_wide_link` and `nor_does_a_gradual_rise_on_a_link_that_it_mostly_needs`.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2742
