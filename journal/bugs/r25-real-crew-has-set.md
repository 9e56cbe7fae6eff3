Fixed. **R25: a former crew served once the real one had set.** The real crew had all its disks, but found no successor. Old disks brought a former crew back, a client that was away confirmed it, and it carried on without acknowledged inputs.

## How it showed
Found by a tester of an earlier fix.

By a case that was aimed at what [R1's fix](r1-former-crew-forks-a-session.md) leaves out, at `7a76e2d`. The former crew served without some 2,200 acknowledged inputs, in a sky of 6 hosts and in one of 76.

## Cause
A recovery did not ask hosts that the sky puts out of reach. In a sky of over 64 hosts, it also did not ask those that were no longer near the site, if its own crew was in range.

## Fix
Each member writes down when its crew last served (`member/bounds.rs`), so an old disk shows an old time. A recovery also waits for every host that was over the site from then until all of those had set, whether or not
it can be reached. A session that went on has been on some of them, and they keep its log or a tombstone. After a plain power cut they are the hosts that are over the site anyway.

A later crew that is out of reach is still missed if all of those have lost their tombstones too, or if the time on the disk is wrong and too late.

## Cost
A recovery waits for a host that passed out of reach during the outage, until it comes round or an operator resumes with `--accept-loss`. An idle session writes its metadata every 2 s on each member.
The metadata and the crew each gain a time.

## Tests
Both cases of `audit/cases/recovery/real_crew_has_set.py` failed with "the former crew serves", and now pass. `a_recovery_from_disks_of_another_day_asks_the_hosts_that_took_over_then` has the sky of 1,600 hosts.
`of_an_idle_session_after_other_hosts_have_set_for_good`, in `audit/cases/closing/power_cut_reopens.py`, shows that a plain power cut does not wait for hosts that set before it.

## Attacks
On real hosts with an idle session, wall clocks were stepped by an hour: back on one host and on all, forward on all, and back and then right again. Each time a power cut followed, with the clocks put right,
and the session reopened without waiting for hosts that had set. The cases of both files passed again. A former crew whose disks bear a time that is too late was not tried.

The cases now send their clients away before the disks are copied. With the first successors left out of the census, both still failed.
