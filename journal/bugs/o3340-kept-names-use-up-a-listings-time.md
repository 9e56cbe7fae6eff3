Fixed. **O3340: while one host is dead, `session list` and the API can list closed sessions as open and every running one as `silent`, and commands for many sessions then act on none.** Nothing is lost.

- **Promise.** 158: `list` gives a session's true state. 143: `GET /sessions` is right, or fails. 247: `list` takes about 2 s with dead hosts.
- **Trigger.** At version 7, any host is silent, and several sites have had a session that is now closed. Asking those sites one after another takes 5 s in all. Each of these did it:

  | Sites | Other faults | `session list` | `GET /sessions` | `save --site` |
  |---|---|---|---|---|
  | 5 | One dead station at each | Exits with 0. The running session and up to four closed ones are `silent` | 200, with the same list | Exits with 1: "No open session matches" |
  | 12 | None. A call to a station takes 0.4 s | Exits with 1, with such a list | 503, and it names every host as silent | The same. `status` takes 30 s, where it took 12 |
  | 2 | One site has no station left, and two dead hosts have set | Exits with 1. The closed session is `silent`, and so are live hosts | Right | Not tried |

  By that measure, 40 sites need only about 0.12 s for a call to a station, and a large sky always has a dead host.
- **Harm.** The operator is told that sound hosts do not answer, and to start or revoke them. A backend is told that sessions which it has closed are open. `save`, `upgrade`, `resume` and `close` choose their sessions from the same survey.
- **Cause.** Keepers hold the names of closed sessions too. `admin/src/keepers.rs` asked about those one site at a time, and a site with a dead station waits 1 s for the dead host, in `guess_relays`.
  That runs within `consult_stations`, whose calls all fail after 5 s. A site that was not asked in time has no close, so its names pass for open. `add_records` then surveys the hosts again, after the deadline, and replaces every good answer with a failure.
- **A fix brought it in,** that of [O2773](o2773-old-stations-give-a-name-away.md). `58693543` passes the case, and its lists are right in all three rows.
- **Fix.** [The decision](../a-listings-time.md) has the options.
  1. All sites are asked in one round, and only those stations that have just answered.
  2. A station that fails that second read counts as silent, so its site has a gap if a crew could be hiding there.
  3. The keepers, that read and the second survey get time of their own, however long the first read took.
- **Cost.** A command can outlast its `--wait` by up to 5 s, if a host or station falls silent between two rounds. No test reaches the second change.

Found by a model. In the control the same stations are dead, and every host answers.

    audit/cases/run O3340
