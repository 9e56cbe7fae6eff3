Fixed. **T2700: a session whose assets do not fit is created, and after a power cut takes a running session's memory for good.** Hosts had 256 MiB and a session of 100. `create` of an app with 200 MiB of assets exited with 0, and its session stayed `loading`. After the cut those assets were loaded first, and the older session stayed `loading` too.

- **Trigger.** No fault for the false success, and one power cut for the rest.
- **Cause.** The protocol does not know of assets. `session create` gives `Needs` only the module's memory. `has_room_for_assets` in `host/src/copy/memory.rs` leaves out `expected`, the room that is kept for sessions that have yet to load. `in_the_way` in `protocol/src/node/memory.rs` finds that the starved session fits, and frees nothing.
- **Fix.** A host tells its protocol the assets of each bundle that it reads, and a reservation names its app in `Workload::app`, which it already had. Admission, making room and the room for jobs count each set once, in [one account](../one-account-of-memory.md). An upgrade's assets leave room for sessions that have yet to load, and room is reserved before any are read.
- **Cost.** Three hosts must have room for the assets when a session is created. An invited host that has never seen the app still accepts, and is replaced if they do not fit.
- **Tests.** The case, `an_apps_assets_count_once_when_a_host_admits_its_sessions`, and `new_assets_leave_room_for_sessions_that_have_yet_to_load_and_for_each_other`.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2700
