Fixed. **T3320: a watcher at a station loses a third to two thirds of its transient outputs on a sound path with a round trip of 0.2 s.** It takes no fault. Losses begin at about 0.12 s.

Found by a model, on real processes. The release `58693543` has it too, so no fix brought it in.

- **Promise.** A transient output is dropped only once it has waited 0.4 s for a link. Here the link has no limit and no loss, and the app sends 1.7 Mbit/s. The path is as long from the start, so this is not [T15](t15-window-shrinks-on-a-longer-path.md).
- **Harm.** Of 600 pictures, the watcher got 200 to 250, or 330 to 430 with jitter. At a plain terminal it got all, and so it did at a station that could not hear the other. With key frames and dependent ones, often under a fifth came. Ordinary outputs fell 1 to 3 s behind, and caught up.
- **Cause,** by reading, and by that last control. A message that was sent ahead is sent again once it is noted, unless the station's word of release comes first, or within 5 ms from a station that has been giving it (`source/release/sent_ahead.rs`).
  `Unnoted::send_each` then tells the stream that it was held for the whole round trip, although the station has shown the first copy. The report of that copy comes about 10 ms later, and `PathDelay` keeps 10 ms as the path. Every true round trip then passes for a queue, and the window falls to 12 KiB.
- **Fix.** A wait is not taken off the path's delay if a copy of the message went ahead, and no word of its release has come. It still counts towards the window. [The window's floor](../a-backlog-always-drains.md) by itself made the case pass three times of three, but only because the link is wide.
- **Cost.** Until a message that had no copy is timed, a stream at a station that releases nothing can take the wait for a note as part of its path.
- **Tests.** The case below, and `a_wait_that_a_copy_has_skipped_does_not_shorten_the_path`.

    audit/cases/run T3320
