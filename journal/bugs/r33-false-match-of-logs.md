Fixed. **R33: after an accepted loss, a host of the lost history became a voter and never caught up.** Every input was then on only two disks, and one more fault stopped the session.

## How it showed
Found by a tester of the core, with a host that had joined after the backups were made.

## Cause
The host reused its log, which started in the lost history. Raft takes a log's start for committed, so it reported a match up to there, and then rejected every append.

## Fix
A log is not reused if the crew's recoveries have left its start out, whether or not an operator has accepted that.

## Cost
Such a host fetches a base.

## Tests
`a_host_whose_log_starts_in_a_lost_history_catches_up_before_it_votes`, and `with_its_own_disk` in `audit/cases/recovery/host_of_a_lost_history.py`, failed with "has never caught up".

## Attacks
By reading, a log that starts before the second recovery of a crew that remembers more than eight was still reused, until [R58](r58-old-log-after-many-recoveries.md) ended the merging of gaps.
A tester saw the case fail on the earlier code and pass on this.
