Fixed. **O1561: a session whose crew's hosts are emptied or revoked stays `silent`, and is said to wait for the revoked host to answer.**

- **Promise.** Commands say what a session waits for (Q105), and a refusal gives a true reason (Q7). A revoked host counts as an empty disk (`docs/protocol.md`).
- **Trigger.** One host of the crew is revoked, and the other two restart on empty disks.
- **Harm.** `session list` says `silent`, and "h2, which last held it, to answer", which can never happen. Clients hear only `unreachable`. With three empty disks it is `missing`, and they are told `suspended`. Nothing more is lost.
- **Cause.** `poll_host` in `crates/protocol/src/station/refill.rs` needs every voter to say that it has nothing, revoked or not. The listing in `crates/admin/src/names.rs` counts the revoked host as silent too.
- **Runs.** Case `session_waits_for_a_revoked_host` showed it three times of three, and its control passed as often. Random mixes of disks showed it twice.

Found by the tester of records.

## Fix
Stations and the listing count a revoked host as one that has nothing.
