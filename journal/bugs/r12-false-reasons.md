Fixed, where the site has stations. **R12: false reasons.** With no disk left, clients were told to keep trying, and not why.

## How it showed
Found by the independent review of `171906a`.

Clients heard `unreachable` or `recovering` for ever with no base or no disk left. After any recovery a mistaken client was told `lost`. An ordinary election was called `recovering`.

## Cause
Only the host with the most advanced log looked for a base. Any mismatch after a recovery counted as a loss. A restarted host said `recovering` until it heard of a leader.

## First fix
- Every host of the crew now finds out whether a base is left.
- A client is told `lost` only if it has a seal, has been away since a recovery, or is unknown to the log. Otherwise it is out of step. A mistaken client that never joined is still told `lost`: it cannot be told from a restarted headset whose joining was lost, and calling both out of step hid a real loss in the audit.
- A host says `recovering` only once no majority can be holding an election.
- A recovered crew's source calls the session lost once every voter has, for 5 s, had no base or only ones that were read and failed their checks (`source/loss.rs`). Every other host must have answered its census, and no former member may be calling.
  A base that cannot be opened or read, or that there is no memory for, proves nothing. Having the source give up its identity would not do, since the next recovery would find the same files.

With every disk empty, no host can tell the session from one that it never held, and `unreachable` is all that is known. That has no fix. Disks that are only unmounted look the same, and a final refusal would end
the clients of a session that has lost nothing: `a_client_outlasts_a_time_in_which_no_disk_of_its_session_is_mounted`.

## Cost
One flag in each client's account, and one in a follower's report.

## Tests
`every_host_finds_a_session_lost_and_not_only_the_one_with_the_most_advanced_log`, `a_wrong_resume_after_a_recovery_is_not_told_that_anything_was_lost`, `no_recovery_is_needed_while_a_majority_may_be_holding_an_election`.
`on_every_host` in `audit/cases/disks/every_base_is_corrupt.py` failed with "its client is told to keep trying".
These still failed: `a_session_with_no_disk_left_is_called_lost`.

## Attacks
The stories and the simulator were run again. In the same file's second case, two bases are corrupt and the third cannot be opened for 12 s, and the client must outlast that.
No sound session was called lost in these runs after a power cut, and each was served once its fault ended. No base could be opened for 70 s. Every base directory was an empty mount point for 35 s, from before or just after the start.
Two hosts' bases were corrupt, and the third host's directory was away in either of those ways, or that host was paused for 20 s.

## With stations
The [stations](../endings-at-stations.md) know the session and its last crew. Once all of those hosts say that they hold nothing, clients are told `suspended` with that reason, and `session list` shows the session as `missing`. That takes about 5 s, and they hear `unreachable` first.
`session close --force` makes it final, and ends them. Disks that return before then are recovered as usual.

The story that still failed demanded a final refusal with no operator, which the story beside it forbids. `a_session_with_no_disk_left_is_suspended_until_its_disks_return_or_it_is_closed_by_force` replaces it, and `audit/cases/closing/stations_keep_endings.py` has the same with real processes.
