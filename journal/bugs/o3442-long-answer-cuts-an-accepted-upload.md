Open. **O3442: the app is told 200, and the end of its body never arrives, if the server sends an answer of over 64 KiB while it reads.** A server that stores an upload and echoes it as it goes had 7.3 MB of 11.5, and 192 KiB of 1 MiB. The answer is marked as cut, which says nothing about the request.

- **Promise.** `docs/outside-service.md`: "After an early success the rest is still sent".
- **Trigger.** A success that begins before the body has been read, and is longer than an app can be given. It takes no fault.
- **Cause.** A request counts as written once the kernel has it. `answer::read_body` then takes 64 KiB and the connection is closed. Closing a socket with unread input resets it, which discards up to 4 MB that were still to be sent.
- **Partly brought in** by [O2721's fix](o2721-early-answer-goes-unheard.md). `58693543` does the same with 1 MiB. With 11 MiB it stayed in its write, and the app had no result after 40 s. Now that call too is reported as a success.
- **Suggested fix.** After a success, read and drop the rest of the answer before closing, until it ends or the deadline passes. `Socket::is_delivered` is not enough, since a reset can also discard what the server has yet to read.

Found by a model, on real processes.

    audit/cases/run O3442

That case is in `66629047` and a fix in `5453bae1`. Both have yet to pass through a full run of CI and be merged.
