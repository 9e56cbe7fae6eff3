Fixed. **T2744: a client can have only 256 KiB in flight, so video falls ever further behind on a long path.** The `video` profile of `fleet.toml`, 2.7 MB a second, was 3.4 s behind after 15 s on a path of 110 ms and 2.5 Gbit/s, with no refusal. It kept up at 76 ms.

- **Trigger.** A long path, and no fault.
- **Cause.** `MOST_BYTES` in `stream/window.rs`.
- **Fix.** A stream may have 2 MiB and 8,192 items in flight, but over 256 KiB only as far as twice what its path holds. A new stream starts with at most 256 KiB, so the burst after an outage is as it was.
- **Cost.** A source may queue 3 MiB of a client's inputs in place of 2, and a receiver may keep 4 MiB behind a hole in place of 0.5. An earlier build drops what is beyond its own limits, and is sent that again.
- **Tests.** The case below, and `no_form_of_delay_starves_a_stream_on_a_wide_link`.

Found by a model, on real processes at `58693543`.

The reference load fits that window, but can fall behind on the same path too. Its worst input took 0.4 s in eight runs of ten, and over 1 s in two. It took 2.5 s in one more, while the hypervisor withheld a sixth of the time. That was not traced. It was the case's control, which now has the same video on a short path.

With the fix, the worst input usually takes 0.55 s, while the window first grows. A key frame can still wait for one more round trip. But on a machine with three times as much work as cores, it took 1.5 s in one run of eight, which failed the case, and 1.2 s in another.
In the second the client fell behind for 2 s in mid-run, and caught up. The hypervisor withheld a sixth of the first. Stalls of up to 400 ms do not repeat that in virtual time, and it was not traced.

    audit/cases/run T2744
