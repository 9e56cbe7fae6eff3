Partly fixed. **O2421: a creation that a power cut interrupts, and that is repeated, leaves its first attempt as a `disputed` session.** Nothing is lost.

- **Trigger.** Hosts and stations lose power after the founders have stored a new session, and before a station has noted anything of it. The command, or the request to the HTTP API, is repeated and succeeds.
- **Harm.** The first attempt stays on three hosts and goes on moving, until an operator closes it by force. `statite status` fails meanwhile, and gives only its name.
  **That name now leads to the new session,** so take the id from `session list` for the forced close. The API does not list it.
- **Cause.** `Operator::close_abandoned` records the close at the stations only. The crew then takes its own disks for backups of a closed session, which are kept on purpose, although this one is proved never to have run.

Found in a model's record of the API's answers under random faults. Power cuts 20 to 80 ms after the name was recorded showed it in 8 of 12 tries.

## Fix
`session create` and `restore` now delete the first attempt, once every station has refused it a first note and recorded its close. So it has acknowledged nothing, and never can.
`status` and `session list` name a waiting session by its id whenever another has its name.

## What is left
The API's credential may delete nothing, on purpose, so a repeat through the API still leaves the first attempt for an operator. Its hosts could delete it by themselves, if stations told them that it never ran.

    audit/cases/run O2421
