Fixed. **H1204: a station that was down during `authority add` stays shut out after its renewal, and blocks recoveries.**

- **Promise.** A station's cluster file need not be kept current, and a replacement of the key gives it only a credential and SIGHUP (docs/changing-a-cluster.md). P17.
- **Trigger.** One station is down during `add`, and returns after the hosts' renewal and before its own.
- **Harm.** It rejects every host, and then its own new credential. After a power cut the session does not reopen. `status` calls it `silent`, and its log asks for the current cluster file.
- **Cause.** The fix of H917 runs `learn_issuer` only at the start, and not at a SIGHUP.
- **Runs.** 3 of 3. The control, with no station down, passed 2 of 2.

Found by the tester of keys and services. Test: `audit/cases/run station_that_missed_a_new_key`

## Fix
At a SIGHUP, a credential from an unknown key is kept, and a thread asks the hosts for the configuration under it until one answers (`station/src/renewal.rs`). The old credential stays in use meanwhile.
The new key is believed only once a host has sent a configuration that has it, so another cluster's credential changes nothing. The cost is one more thread in a station.
