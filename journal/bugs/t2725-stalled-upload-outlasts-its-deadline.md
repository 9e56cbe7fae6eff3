Open. **T2725: a large call to a frozen server ends at two or three times its deadline.** A deadline of 8 s took 16, and one of 20 s took 61. Later calls wait as long.

- **Trigger.** A server that stops reading, and a body that is larger than the sockets' buffers.
- **Cause.** `named::agent` relies on `timeout_global`. ureq 3.6.1 sets `SO_SNDTIMEO` to the time that is left and calls `write_all`, so each partial write starts that wait again.
- **Suggested fix.** Write in a loop that works out the time left. [O2721](o2721-early-answer-goes-unheard.md) needs one too.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2725
