Fixed. **T3001: after a general power cut that leaves one host dead and one station dead or emptied, no change of the layout is confirmed, even with `--give-up-silent-hosts`.** So the station cannot be replaced. Nothing is lost.

- **Promise.** 61: a station can be replaced while sessions are served. [changing-a-cluster.md](../../docs/changing-a-cluster.md) says that the flag ends the wait, and that more than a bare majority is enough after a station was emptied or revoked.
- **Trigger.** All five hosts and both stations stop. Four hosts and one station return on their own disks. The other station is revoked, or returns on a new disk.
- **Harm.** `apply`, `apply --give-up-silent-hosts` and `add-stations` exit with 2: "only a bare majority of the hosts that answer are sure of their disks ... one more host must answer". The site stays at one station, and no service can be changed.
  The way out is to start the dead host, or to revoke it for good and then give the flag. The refusal does not name that. By reading, a large sky needs every dead host revoked, because of one station at any site.
- **Cause.** Every restarted host is in doubt, so `may_lack_a_change` (`admin/src/configuration.rs`) is true however many answer. `await_stations_beside` then wants an answer for the emptied or revoked station, which nobody can give.
  `apply` and `require_witnesses` call `require_stations` before they heed the flag, and `end_doubt` has the same condition. So the doubt that only the flag can end is what refuses the flag.
- **Brought in by a fix?** Yes, by [the doubt after a restart](../restarts-and-old-disks.md). `58693543` passes the case.
- **Fix.** With `--give-up-silent-hosts`, more than a bare majority waits only for the stations that are left, as it does once every silent host is revoked. What a lost station had is also on a majority of the hosts, and the flag gives up exactly what only the silent ones have. The refusal without the flag now names it.
- **Cost.** None. A bare majority still needs an answer for every station.

Found by a model. In the control the four hosts keep running.

    audit/cases/run T3001
