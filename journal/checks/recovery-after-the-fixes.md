# Version 7, recoveries and the configuration, after the fixes

A model read the changes since `58693543`, and tried them on real processes. It found [R3000](../bugs/r3000-backup-from-before-the-raise-repeats-a-call.md) and [T3001](../bugs/t3001-power-cut-bars-a-new-station.md).

## What held
- **Going back.** By reading, each field of `since7.rs` is set only at version 7. 71 older cases gave their usual verdicts in a cluster at version 6, where each start of a host or station chose either build by chance.
- **Power cuts.** 16 cuts of all hosts and stations under a moving sky, some during a recovery, with three busy sessions. None needed an operator, and no input was lost.
- **Witnesses.** A busy session and an idle one were raised, and then had seven cuts with and without an emptied host or restarted stations. Only the cut with both waited, and one command ended that.
- **Revoked clients.** 70 with ten-digit numbers were logged. An emptied station was then refilled, and the session reopened after a cut.
- **Giving hosts up** works after a cut if a station had been replaced before it. `apply` refuses `protocol = 7` that is written by hand.

## Leads
- Both functions of `silent_service_exhausts_descriptors` failed in the one run with mixed builds, with a refusal of the other session. The cores were shared and busy, and the run was not repeated.
- If a partition leaves a crew with one station, revoking a token exits with 0 since the *other* station has it, and the token still opens the session. That was seen once. The manual allows it, but S2768's case demands more.
- By reading, `revoke client` that the session has not logged wants a station at *every* site, where the changelog says its own.
- By reading, a save of left-out entries takes its version from the session's first crew, so it says 6 for a session that was raised.
- Not tried: killing `revoke station` after the station has withdrawn, hosts behind address translation (O1803), tombstones (R2900), and O2380 in a large sky.
