Open. **O1222: a station on a disk from when it was its site's only one lets a closed session serve.**

- **Promise.** docs/stations.md: an old disk is safe to start on, and a station serves nothing after a start until the other has answered or is revoked (O902).
- **Trigger.** A site with one station gets a second. Both record a forced close of a frozen crew. The first starts on its disk and cluster file from before the second was added, while the second is down. The crew returns 4 s later.
- **Harm.** The closed session acknowledges inputs again, with one old disk and no operator.
- **Cause.** `Site::follow_list` sets `is_current` for good from the list on the old disk. Learning of the other station from hosts does not clear it.
- **Runs.** 3 of 3. The control always passed.

Found by the tester of the stations' and commands' fixes.

    audit/cases/run station_that_was_once_alone
