Partly fixed. **S901: a confirmed revocation or site can be dropped if every host and station that answers has a disk from before it.** It used to take only one old disk, or two empty ones.

Found by a review of the code and the journal. Two hosts of three confirmed a change while the stations were down. One fell silent, the other lost the change, and a rival `apply` or `retire` then exited with 0.
A tester who followed up others' leads found that stations which learnt the change later did not hand it on.

## Cause
Two bare majorities may share one disk. Stations were meant to cover for it, but commands ignored silent stations, both in confirming a change and in looking for earlier ones.
A station passed on only the version that it had at its start or at a command's call.

## Fix
- A bare majority confirms a change only once a station has stored it. A station reports only a version that is on its disk, and repeats a write that failed.
- A bare majority changes the layout or retires a key only if every station answers.
- A station also passes on a version that a host already had when they connected, or that it was still fetching at the command's call.

Counting no restarted host until it has caught up was rejected [as before](../majorities-and-lost-disks.md): after a power cut with one dead host, nobody could count again.
- A cluster that lists no station is no exception, so a bare majority confirms nothing there.
- A station says whether the host that relays its answer has taken what it offers (`StationInfo::is_spreading`). Until then a bare majority treats it as silent. This race was found by reading, and no test forces it.
- A bare majority confirms an addition of stations, or a repeated `apply`, only once each site's first station has it. A rival has heard of one of those.

## Added stations
A rival waits only for the stations that it has heard of. So one old disk could still drop a change that a bare majority and a new station had confirmed, after an addition that was itself not confirmed, or that added a cluster's first stations.

A station now counts only once its addition is confirmed (`cluster/src/quorum.rs`). A version names its new stations in signed comments, as it does former hosts, and later versions carry those until hosts have recorded the confirmation.
By induction, a rival asks a station that has each confirmed addition. A change of the layout is then refused, and `retire` goes on to ask the stations that it has learnt of.
Hosts used to record a confirmation before the stations had been asked, so that former hosts stopped counting too early. They now record it last.

A flag on the station's own disk was rejected: an emptied station would lose it, and the stations of `keys new` would never get it.
The rule about each site's first station stays, since an earlier release's addition names no new stations.

## What is left
Only old disks. `the_stations_are_put_back_too` shows it, and is expected to fail: every host and station that answers has a disk from before the change, and all others that have it are silent.
Nobody who answers has seen the change, so this looks exactly like a power cut with one dead host, after which commands must work. It takes at least two old disks:
- A bare majority confirmed it. The host that it shares with the rival's majority, and each counting station that stored it, is on an older disk.
- A larger majority confirmed it while every station was down. Both hosts that it shares with the rival's are on older disks. Only refusing every confirmation while the stations are down would prevent that, and then dead stations could never be replaced.

## Cost
With one host of three down, `apply` and `revoke` exit with 1 unless a station answers. A change of the layout and `retire` are then refused while any station is silent.
With one host of three down, a cluster's first stations are put in force, but the command exits with 1.

## Tests
The four histories of `retirement_out_of_reach` have no station, so their set-ups now expect status 1. So do the first two of `emptied_host_in_a_majority`, and its third has stations.
`audit/cases/run S901`. The first `apply` of `station_keeps_a_change_to_itself` would now be refused. So all three hosts take it, and two return on old disks. The demand is the same.
`confirmed_change_is_dropped` repeats its command with the stations that it asks for, or else it would end before its demand.

## A second reading
A model that had not written the argument read it and the code, and ran nothing.

**It holds for disks that are put back.** Nobody who answers differs from a cluster that had a power cut and lost one host. The confirming operator's file has the change, but a rival need not have that file.
That form belongs in the fault model.

**It does not hold for an emptied or revoked station, so that form stays open.** One station's copy confirms a change, and `stations_missing_beside` takes any listed station's answer for proof that it has nothing to pass on.
So one old disk is enough: the shared host is put back, the one station that stored the change is emptied or revoked, the other was down at the time, and the second confirming host is silent.
A rule can tell, since a station knows that its disk is new, and the configuration names a revoked one. It could count as silent until more than a bare majority has answered, much as an emptied host does. No case shows this form yet.
