Fixed. **T3240: a session that was closed at a site that has since been removed passes for open, whenever two of the hosts that founded it are silent.** Nothing is lost.

- **Promise.** A closed session's name is free, `session list` shows the sessions that exist, and [a site can be removed](../../docs/changing-a-cluster.md) once its sessions are closed.
- **Trigger.** At version 7, a session is created and closed. Its site is taken out of the sky, and the site's stations are revoked. At any later time, two of its three founders are dead or out of reach.
- **Harm.** `session list` and `status` show the session as `silent`, and `status` exits with 1. `session create` refuses its name at every site. `session close --force` says that it is closed, and it is listed as before.
  That lasts until those hosts answer or are revoked. It holds for every session that the site has ever had, since keepers drop a name only if a station has its close.
- **Cause.** `known_only_to_keepers` (`admin/src/keepers.rs`) takes a kept name for open unless a station of its site has the close. A removed site has no station to ask, and no gap either.
- **A fix brought it in,** that of [O2773](o2773-old-stations-give-a-name-away.md). `58693543` passes the case.
- **Fix.** `apply` does not remove a site that has a session. So a kept name counts only while its site is in the sky, and is otherwise dropped with the closed ones.
- **Left.** By reading, a site that is added again under its old name, with new stations, would still bring those sessions back while two of their founders are silent.

Found by a model. In the control the site stays.

    audit/cases/run T3240
