Fixed. **T2725: a large call to a frozen server ends at two or three times its deadline.** A deadline of 8 s took 16, and one of 20 s took 61. Later calls wait as long.

- **Trigger.** A server that stops reading, and a body that is larger than the sockets' buffers.
- **Cause.** `named::agent` relies on `timeout_global`. ureq 3.6.1 sets `SO_SNDTIMEO` to the time that is left and calls `write_all`, so each partial write starts that wait again.
- **Fix.** [The connection](../one-transport.md) never blocks in a write, and works out the time left before each wait. What the kernel still has of a request that is given up is discarded.
- **Cost.** A server sees a reset, where it used to get up to 4 MB more and then an end.
- **Tests.** `a_body_that_is_taken_too_slowly_ends_at_the_deadline_and_the_rest_is_never_sent`, and the case.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2725
