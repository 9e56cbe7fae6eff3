Fixed. **S901: one old disk, or two empty ones, could drop a confirmed revocation or site.** So could several old disks, while a host that had it was silent.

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

## Emptied and revoked stations
Found by a second reading, below. One station's copy confirms a change, and a rival took any listed station's answer for proof that it had nothing to pass on. So one old disk was enough if that station had been emptied or revoked.

A station now says whom it *answers for* (`station/src/comparison.rs`): itself, unless its disk is new or its stored configuration damaged, and some revoked stations. A bare majority needs an answer for every station, revoked ones included.
- A station answers for itself and all revoked ones once more than a bare majority has reported its version. Two of those hosts confirmed any earlier change, so that version has it, and one old disk can no longer hide it.
- Every host that is not revoked is enough too. Otherwise a cluster of one host, or of three with one revoked, could never change its layout again.
- A station answers for itself from its addition, or from `--init --new-site`, since it has confirmed nothing before.
- `revoke station` first learns what a running station has. Once the revocation is confirmed, so is that, and the command has the other stations answer for it. `replaced_stations_forget_a_close` replaces both stations with four hosts of seven, and must go on working.

| Option | Outcome |
|---|---|
| Two stations must store a change | Rejected. Two emptied stations then drop it, and a site may have only one |
| Refuse to revoke a silent station with a bare majority | Rejected. Recoveries wait for that station, just when a host is down too |
| Wait for every station revoked since the last change of the layout | Rejected. It needs no record, but a revocation that all hosts saw would block a change months later |
| Name the revoked station in a signed comment, as a new one is | Rejected. Revocations of rival versions are merged, and their comments are not. An emptied station would need a second rule |
| A flag that marks an emptied disk | Rejected for a file that marks a good one, so that damage and an earlier release's directory are on the safe side |

A station that never has more than a bare majority in range, even in turn, stays in doubt. That matters only while exactly a bare majority answers.
`--new-site` on a replacement disk is believed. The model has no configuration, so the rule is not in it.

## An old disk beside an emptied host
The emptied host caught up from the old disk and counted again. More than a bare majority then answered, so no station was waited for, and the rival exited with 0.
A host whose stored configuration was damaged did not even catch up: it fell back on its cluster file, and went on counting.

Such a host is now *in doubt* (`host/src/configuration/catch_up.rs`). It counts towards a majority once it has caught up, as before, and its copy of a new change is as good as any. But it is no second witness to what was confirmed earlier.
- A change of the layout and `retire` wait for the stations unless more than a bare majority of those who answer are not in doubt.
- A station leaves such a host out when it looks for more than a bare majority with its version. It used to count even a host that had yet to catch up.
- The doubt ends, and that is stored, once the host has compared with more than a bare majority that is not in doubt. With three hosts that cannot happen. So it also ends once the host has compared with every host, and heard from every station, that is not revoked.
- When every host answers, a revoked or emptied station is not waited for. Nobody is left who could have its copy, and a cluster with a replaced host must still be able to replace its stations.
- Damage to every stored copy of the configuration counts as an empty disk, and is recorded before the copies are written again.

| Option | Outcome |
|---|---|
| A replaced host does not count at all until the stations have answered | Rejected. With the stations dead it could never confirm their revocation |
| The next confirmed change of the layout ends the doubt | Rejected. It needs no new message, but a host that was replaced months ago would block a change whenever a station is silent |
| The host asks the stations by itself | Chosen. The same message tells a station not to take it for a witness |

With three hosts, of which one has been replaced since a station last ran, the layout cannot change until that station runs or is revoked.
A configuration file that has been deleted, beside an intact `disk-ids`, looks like that of a host which has never stored one. It is an old disk to this rule.

## Only old disks
Every host and station that answers has a disk from before the change, and all others that have it are silent. That looks exactly like a power cut with one dead host, so the fault model excused it.
A model that reviewed the excuses saw that an operator is at hand whenever this matters, and can be asked. [Every restart now begins in doubt](../restarts-and-old-disks.md), which has the rule, its cost and what is left.
`the_stations_are_put_back_too` and `the_silent_host_is_revoked` show it.

## Cost
With one host of three down, `apply` and `revoke` exit with 1 unless a station answers. A change of the layout and `retire` are then refused while any station is silent.
After a station has been emptied, or revoked while silent, they are refused until the third host answers or is revoked. So a dead station cannot be replaced meanwhile, though it can be revoked.
With one host of three down, a cluster's first stations are put in force, but the command exits with 1.

## Tests
The four histories of `retirement_out_of_reach` have no station, so their set-ups now expect status 1. So do the first two of `emptied_host_in_a_majority`, and its third has stations.
`audit/cases/run S901`. The first `apply` of `station_keeps_a_change_to_itself` would now be refused. So all three hosts take it, and two return on old disks. The demand is the same.
In `the_station_that_has_it_is_emptied`, `_damaged` and `_revoked`, the rival exited with 0 before their fix. Each then demands that a bare majority can go on once every host has been seen.
`the_other_host_is_emptied_and_the_stations_are_silent`, and its twin with a damaged host, also demand that the doubt outlasts a restart, and ends once the stations have run.
`confirmed_change_is_dropped` repeats its command with the stations that it asks for, or else it would end before its demand.

## A second reading
A model that had not written the argument read it and the code, and ran nothing.

**It holds for disks that are put back.** Nobody who answers differs from a cluster that had a power cut and lost one host. The confirming operator's file has the change, but a rival need not have that file.
That form was put in the fault model, and has since been turned into a refusal.

**It did not hold for an emptied or revoked station.** The argument had said that it takes two old disks, and one was enough. That form is fixed above.

The case of an old disk beside an emptied host was also read by a model that had not written it. It has the faults and the demand that it had when it was expected to fail, and further demands.
