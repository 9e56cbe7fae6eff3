Open. **T2742: a delay to the ground that rises over seconds shrinks a stream to its least window.** A client that sends 300 kB a second fell 10 s behind, and was refused 12 times while it was being served. The same delay at once leaves it 1.5 s behind.

- **Trigger.** The delay rises to 200 ms each way in 3 s, or wanders up to that. A rise of 10 ms a second does no harm.
- **Cause.** By reading, `on_round_trip` in `stream/path.rs` believes a probe only the first time that a calm stream is held back. The rest of the rise passes for the stream's own queue, and the window falls to 12 KiB.
- **Suggested fix.** Do not shrink below the earlier rate unless shrinking shortens the round trip. Believe each probe on a link that is known to be wide.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2742
