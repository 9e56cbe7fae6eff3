Open. **T1176: with two addresses, a headset on a steady link of 512 kbit/s is refused again and again.** H909 is only partly fixed.

**Promise.** P11: there is no refusal without a fault. docs/terminal-protocol.md: the library stays with a station "while it works".

**Trigger.** The app sends 20 outputs of 64 KiB, so one arrives each second. The headset has both stations' addresses, and its connections share one link.

**Harm.** In one whole run it changed connection 6 times, reported `unreachable` 12 times, and took 49 s. With one address it takes 21 s, with no change and no refusal. Nothing is lost.

**Cause.** The client leaves a station after 0.8 s without a whole message, which is less than one output takes. The connection that it has closed goes on downloading what was buffered for it, so the next gets only a share of the link, and is silent for longer still.

**Runs.** 3 of 3, and the case stops at the third refusal. The control, with one address, passed 3 of 3. The link is a TCP proxy that shares its rate fairly. With no proxy, less may be buffered for a closed connection, and that was not tried.

Found by the tester of apps, SDKs and clients.

    audit/cases/run second_address_leaves_a_sound_link
