Fixed. **O3442: the app is told 200, and the end of its body never arrives, if the server sends an answer of over 64 KiB while it reads.** A server that stores an upload and echoes it as it goes had 7.3 MB of 11.5, and 192 KiB of 1 MiB. The answer is marked as cut, which says nothing about the request.

- **Promise.** `docs/outside-service.md`: "After an early success the rest is still sent".
- **Trigger.** A success that begins before the body has been read, and is longer than an app can be given. It takes no fault.
- **Cause.** A request counts as written once the kernel has it. `answer::read_body` then takes 64 KiB and the connection is closed. Closing a socket with unread input resets it, which discards up to 4 MB that were still to be sent.
- **Partly brought in** by [O2721's fix](o2721-early-answer-goes-unheard.md). `58693543` does the same with 1 MiB. With 11 MiB it stayed in its write, and the app had no result after 40 s. Now that call too is reported as a success.
- **Fix.** The connection follows an answer to its end. A success that began before the server had acknowledged the whole body is held back until it has ended or the body is delivered, and is unknown if the deadline comes first. Its rest is then read and dropped before the connection is closed.
- **Cost.** An early success that never ends, such as a stream of events, is given as a cut answer only at the deadline. Other long answers are cut at once, as before. That includes one to a body which the server's kernel or proxy had taken whole.
- **Tests.** `a_success_that_is_sent_as_the_body_is_read_is_heard_out`, and the case.

Found by a model, on real processes.

    audit/cases/run O3442
