Fixed. **O1440: a close deletes the outputs of a headset that is steadily taking a large one over a slow link.**

**Promise.** docs/sessions.md#closing (Q85, Q86): a close waits for connected clients to take their outputs. docs/terminal-protocol.md says that the headset's library works down to about 24 kbit/s.

**Trigger.** No fault. The project's JavaScript client, with one address, downloads three outputs of 64 KiB at 32 kbit/s, and an operator closes the session.

**Harm.** `close` exits with 0 after 2 s, when the headset has none of the three. The session is deleted, and the headset is told `discarded` with two missing. The same bytes in outputs of 2 KiB all arrive.
Without a close, the headset still loses its connection over such an output.

**Cause** (read from the code). The library repeats its `confirm` only in `onSilence`. With `output_parts` it hears a part every 0.5 s, so it sends nothing for the whole output, here 16 s.
`Bridge::tell` pings only after an output's last part, so no pong comes either. The terminal calls the headset silent after 2 s, and hangs up after 10 s. `LONGEST_OUTPUT` in `arrivals.rs` relies on the same repeats.

**Fix.** The terminal pings between parts, which serves any client that takes them. The library also repeats its confirmation as parts arrive, since a proxy may answer the pings. That costs a ping and a pong for each 2 KiB of a large output.

**Runs.** It failed 3 of 3, and the control passed 3 of 3. With a radio that buffers all 192 KiB the session is deleted as early, but the outputs arrive from that buffer. This cause came with T1176's fix. Against `662efd6b`, which sends no parts, the case also loses outputs, but after the headset has given up six connections.

Found by the tester of clients.

    audit/cases/run parts_make_a_headset_silent
