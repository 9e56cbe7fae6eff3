# Every restart begins in doubt

## The problem
Two hosts of three and a station confirm a change of the layout. One of those hosts falls silent, and the other and the stations return on backups. A rival change then exited with 0, and replaced the first ([S901](bugs/s901-confirmed-change-is-dropped.md)).
No disk can show that it is old. But a disk can be swapped only while its process is stopped, and a process knows that it has started.

## The rule
1. A host that starts on a used disk is *in doubt*, as one that has lost its disk already was. It is one more bit, in memory.
2. The doubt ends once it has compared with half of the hosts that have none, since every majority includes one of those. It also ends once it has heard from every host and station.
3. A change of the layout and `retire` need half of the hosts to be free of doubt, or all of them to answer. The rules about stations apply as before.
4. `--give-up-silent-hosts` skips rule 3.
5. An `apply` that a majority takes with that flag, or with nobody missing, ends the doubt of the hosts that answered. It gives them its version in the same call.

At first only the flag did rule 5. Two older cases then failed: every host had confirmed a change, and one died in the half second before the others asked it again.

A host that is revoked *after* a restart is still waited for. Its revocation discards the last copy of the change, and whoever only wants to shut it out has not agreed to that.

## Options
| Option | Outcome |
|---|---|
| Count no restarted host until it has caught up | Rejected earlier. After a power cut with a dead host, nothing could be confirmed, not even its revocation |
| Stations begin in doubt too, and those that kept running vouch for restarted hosts | The first plan. It spares the flag when one host of three is dead and another restarts. But a change that all three confirmed while the stations were cut off is still dropped. And a station that restarts beside a dead host would need the flag, although both other hosts had kept running |
| No comparing between hosts: the command asks everybody, and ends the doubt | No new traffic. But a dead host would need the flag after any upgrade, however long ago |
| A first start begins in doubt too | It closes the first gap below. But a new cluster could not change until all of its hosts had run, and a host that died in the first second would need the flag |
| The flag only on `apply`, since it ends the doubt and needs no edit | Enough for `add-stations`. But `apply` takes up what hosts and stations have, and after a leak that may be the thief's. So `retire` has it too |
| End the doubt with `RecordConfirmation` | No new message. But a repeated `apply` sends that without asking whether anybody is missing |

The doubt travels in the messages that a host with a lost disk already sent, so the rule holds before `cluster raise 7`. The one new call goes only to hosts whose build has it.

## Cost
- One flag, once, when over half of the hosts are silent or in doubt. With three hosts, that is one dead and another restarted.
- If two hosts of three restart together, a change of the layout waits for silent stations.
- A restarted host asks 8 hosts twice a second until half have answered, and each stores its disk's id once. By arithmetic that takes 50 s with 1,600 hosts, and it was not measured. After a minute without news it asks every 10 s.
- After a general power cut in a large sky, some host is always dead, so the flag is always needed.

## What is left
- Half of the hosts start on *empty* disks, every host that knew them is silent, and the stations are put back. That looks like their first start.
- A host that was given up may return with a confirmed change. Of that and the later one, the higher number stays.
- A revocation does not wait, since revocations merge. If old disks have forgotten the retirement of the key that signs it, it is dropped when they hear of that.
- The model has no configuration, so the rule has unit tests in `cluster/src/quorum.rs`, and cases.
