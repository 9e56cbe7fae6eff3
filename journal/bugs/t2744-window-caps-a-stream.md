Open. **T2744: a client can have only 256 KiB in flight, so video falls ever further behind on a long path.** The `video` profile of `fleet.toml`, 2.7 MB a second, was 3.4 s behind after 15 s on a path of 110 ms and 2.5 Gbit/s, with no refusal. It kept up at 76 ms.

- **Trigger.** A long path, and no fault.
- **Cause.** `MOST_BYTES` in `stream/window.rs`.
- **Suggested fix.** Let the window grow to some MiB on a wide link, and pace the burst after an outage.

Found by a model, on real processes at `58693543`.

The reference load fits that window, but can fall behind on the same path too. Its worst input took 0.4 s in eight runs of ten, and over 1 s in two. It took 2.5 s in one more, while the hypervisor withheld a sixth of the time. That was not traced. `the_reference_load_on_the_same_path` demands under 1.5 s of it, so that case can fail.

    audit/cases/run T2744
