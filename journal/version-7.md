# Version 7

## The problem
Several fixes need new fields in messages and stored records. Postcard has no room for an unknown field, and a cluster of `58693543` must upgrade one process at a time, and be able to go back until it is raised.
So until then this build must write every record exactly as version 6 did. Earlier versions froze the old types in `crates/migrate` and converted forwards, which gives no way to write them.

## Options
| Option | Outcome |
|---|---|
| Freeze version 6's types, and convert both ways | Rejected. `Crew` and `Ledger` are inside most messages and records, so nearly every type would have a twin. `v5/mod.rs` needs only one direction |
| A second variant of each message that holds a changed type | Rejected for fields, for the same reason. New kinds of message and note are still last variants |
| Pass the session's version to every `encode` | Rejected. The encoder's callers often do not know the session, and a wrong argument would drop a field in silence |
| Leave new fields out while they have their defaults | Chosen, as `wire/since7.rs`. The value decides its version, so nothing can be dropped. Setting a field too early gives a record that the old build refuses, which a test sees |

A value that needs version 7 is measured or encoded twice. That has not been timed.

## New sessions
Every session used to begin at version 6, and was raised once its members and both stations had answered. A session that was created while a station was dead would have kept version 6's bugs.
The spec now has the cluster's version, so all founders agree on it. The id does not cover it, since the founders' identities already belong to one creation.

## Tests
`.ci/run released` compiles `58693543` from the repository's history, and `cluster_one_process_at_a_time.py` runs both of its cases with that binary and this one, as well as with this one and the tests' version 8.
