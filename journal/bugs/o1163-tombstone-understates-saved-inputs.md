Fixed. **O1163: a headset that returns over 10 s after `close --save` is told `closed`, and that fewer of its inputs were saved than were.**

**Promise.** saving.md says of `close --save` that "clients are told how far theirs were saved" (Q7, Q51). This is O116 again, for a client that comes after the deletion. terminal-protocol.md is weaker: it says only "known to be saved".

**Trigger.** A headset's link fades after its last inputs have run and before their acknowledgements arrive. It lacks no output, as when it only sends readings. It returns once the session has been deleted.

**Harm.** The save has 11 of its inputs, and it is told `closed` with a `saved_through` of 1. If it sends the rest to the restored session, as O116's case expects, ten inputs run twice. Nothing is lost, and `restore --json` has the true count.

**Cause,** in the code as it was. A host that answers from a tombstone echoes `hello.acknowledged` (`node/clients.rs`). `Undelivered` keeps a client's last output and last failed input, but not its last input, so it says `closed`. A live source has the client repeat its inputs, or else says `discarded`.

**Fix.** A tombstone keeps each client's last input, in place of its last failed one. A client that has not had that acknowledged is told `discarded`, as by a live source. The stored bytes have the same form.
It is not told the stored count, since without its repeats no host can tell that those inputs were this process's. `restore --json` gives that count.

**Cost.** A tombstone has about 8 more bytes for each client that sent inputs. It lists up to 1,024 clients, where it listed 64, and with more than that all who come late are told `discarded`.
A closed session is still not recovered after a power cut for acknowledgements alone. That now includes those of a failed input whose client never had an output, which is told `discarded`.

**Test.** The case below.

**Runs.** Before the fix it failed 3 of 3, and the control passed 3 of 3. Three runs under load showed it too, by way of O1162.

Found by the tester of records under faults.

    audit/cases/run tombstone_understates_saved_inputs
