Fixed. **O1611: `add-stations --disks-are-current` succeeds and does nothing if it runs just after the stations have started.**

- **Promise.** It reopens the sessions whose record a station lacks, or exits with 1 (stations.md).
- **Trigger.** Both stations start, one on a new disk, and the command runs before they have answered the source.
- **Harm.** It exits with 0, having taken the word for 0 sessions. The session is then `unconfirmed` until the command is repeated.
- **Cause.** `has_yet_to_reopen` in `cluster/reopen.rs` passes over a running session whose stations have yet to answer. Since the fix of O1405, such a session may need the word.
- **Runs.** It failed in 3 runs of 3, and the control passed as often. It also failed once with no fault in the network. It passes on the build before that fix.

Found by the tester of stations.

    audit/cases/run word_on_disks_comes_too_early

## Fix
At a site with running sessions, the command waits until a station says that it is ready, and no source there misses all its stations. It gives the word to any session that asks meanwhile.

## Cost
If such a site's stations are all down or out of reach, it takes 30 s and exits with 1.
