Open. **O1542: once every station has been emptied, a crew that set without handing over loses its session's name.**

- **Promise.** docs/sessions.md: no two open sessions share a name, and `session list` exits with 1 if its list may be incomplete.
- **Trigger.** A crew goes out of reach under unbroken cover, without having handed its session over. Both stations then get new disks and `--init`.
- **Harm.** `list` is empty and exits with 0, and `create` gives the name to a new, empty session.
- **Cause.** `Operator::unheard` counts a host that is out of reach only if it passed before a gap in the cover. This is the last form of O150, which stations hide only while they have their records.

Found by the second reader of the replaced tests, in giving O150's case emptied stations.

    audit/cases/run O1542

## An attempt
In `a321bc4b`, which is kept in history, every host that passed in the last orbit and is out of reach counts as silent. The case passed.

It was left out, because `create` then refuses any name after a plain restart of both stations, with their disks whole (`a_restart_of_the_stations_refuses_no_name`, in that commit).
By reading, that lasts for up to 100 minutes. A station cannot tell its own disk from an old one.
