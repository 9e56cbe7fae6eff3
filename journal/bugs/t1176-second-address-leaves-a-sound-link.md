Fixed. **T1176: with two addresses, a headset on a steady link of 512 kbit/s is refused again and again.** It is what H909's fix left.

**Promise.** P11: there is no refusal without a fault. docs/terminal-protocol.md: the library stays with a station "while it works".

**Trigger.** The app sends 20 outputs of 64 KiB, so one arrives each second. The headset has both stations' addresses, and its connections share one link.

**Harm.** In one whole run it changed connection 6 times, reported `unreachable` 12 times, and took 49 s. With one address it takes 21 s, with no change and no refusal. Nothing is lost.

**Cause.** The client leaves a station after 0.8 s without a whole message, which is less than one output takes. The connection that it has closed goes on downloading what was buffered for it, so the next gets only a share of the link, and is silent for longer still.

**Runs.** 3 of 3, and the case stops at the third refusal. The control, with one address, passed 3 of 3. The link is a TCP proxy that shares its rate fairly. With no proxy, less may be buffered for a closed connection, and that was not tried.

**Fix.** A browser shows nothing of a message until it is whole, so the library now asks for its outputs in parts of 2 KiB (`output_parts`). Each counts as hearing from the station. Other clients get whole outputs as before.
Below about 24 kbit/s a part still takes over 0.8 s, and the allowed silence then grows as it did. Not chosen: a longer wait before changing station, which would get a headset refused whenever its station froze.

**Cost.** 12 bytes for each 2 KiB, and one more copy of a large output in the headset.

Found by the tester of apps, SDKs and clients.

    audit/cases/run second_address_leaves_a_sound_link
