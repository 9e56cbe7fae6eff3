Open. **T2700: a session whose assets do not fit is created, and after a power cut takes a running session's memory for good.** Hosts had 256 MiB and a session of 100. `create` of an app with 200 MiB of assets exited with 0, and its session stayed `loading`. After the cut those assets were loaded first, and the older session stayed `loading` too.

- **Trigger.** No fault for the false success, and one power cut for the rest.
- **Cause.** The protocol does not know of assets. `session create` gives `Needs` only the module's memory. `has_room_for_assets` in `host/src/copy/memory.rs` leaves out `expected`, the room that is kept for sessions that have yet to load. `in_the_way` in `protocol/src/node/memory.rs` finds that the starved session fits, and frees nothing.
- **Suggested fix.** Put the assets' size and identity in `Needs`, count each set once in admission and in `in_the_way`, and leave room for `expected`. By reading, `Node::job_room` leaves assets out too.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2700
