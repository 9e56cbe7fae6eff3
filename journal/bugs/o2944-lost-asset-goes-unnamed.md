Fixed. **O2944: when every host has lost a part of an app's assets, no command says so, and `save` says that no host holds a base and the log.** The session stays `loading`. Nothing is lost: `statite deploy` brings it back, but only the hosts' logs name that remedy.

- **Promise.** [sessions.md](../../docs/sessions.md#when-a-session-is-not-serving): `show` and `status` say what a session waits for. For `loading` the advice is to do nothing. An operator who believes `save` may close the session by force.
- **Trigger.** The same part is deleted or damaged on all three hosts, and they restart before it is written back from memory.
- **Cause.** `waits_for` in `crates/cli/src/commands/session/condition.rs` has one text for any source without a copy, and a status does not say why a load has failed.
  A member whose copy cannot be built distrusts its sound base, as in T2703, and then reports none. So `plans` in `crates/host/src/archive/plan.rs` finds none, and the save ends with `NoHolder`.
- **Fix.** A status says whether the host has lost the bundle or a part, which it knew already. If every member that answers has, and none runs, `show`, `status` and `save` say so and advise `statite deploy`.
- **Cost.** One more field, so the session must be at version 7. A base is still distrusted for want of its app, which does no harm here, since a save needs the app too.

Found by a model, which damaged large assets on real processes.

    audit/cases/run O2944
