*This is about commit `b38d524f`, which [was never released](README.md).*

# Finding sessions among 1,600 satellites

## The problem
Every command began by asking every process for its status, and each wait asked again. With 1,200 hosts on a busy machine, `status` took 10 to 20 s and called healthy hosts dead, `session create` took 30 s or failed, and one upgrade took 118 s.

There were three costs. A handshake took milliseconds, since TLS had chosen P-384 (that was fixed separately, and every figure below has the fix). One thread made all of them. And each pass waited 1.6 s for the dead, which also filled its 128 places.
The last does not shrink with the number asked: with 3% dead, any 25 hosts include one half of the time. So a 0.2 s command must not wait for any host that it does not need.

## The design
One survey grows until its answer is certain (`admin/src/scope.rs`): the hosts on which this operator last saw the session, the stations, the crews that they name, the crews that those name, hosts that stations cannot speak for, hosts near the site, everybody.
It stops at a confirmed source with a lease, because no other host can then have a later state. Stations only say whom to ask, so a stale record costs time and no answer.

| Considered | Why not |
|---|---|
| Answer `token` and `list` from stations alone | A close is written at any one station, so the other may show a name as its earlier session's. Asking the crew costs three handshakes |
| One rule for all sizes: ask bystanders too, and drop them shortly after the needed hosts have answered | On a machine that stalls, small clusters would lose holders at random from `show` and `save`. Instead only the starting set depends on the size, and in a small cluster every later step finds nobody left to ask |
| Hosts gossip who is dead, so that `status` need not dial them | The ring of neighbours breaks at two dead hosts in a row, about once in 1,600 at 3%. `status` also promises each host's draining, disk, version and expiry. Dialling all on eight threads costs less than the wait for the dead |
| Store in the station the crews that an operator finds | A crew that is not confirmed has the highest generation, and would stay in the record for good |

### Stations that have forgotten
The old survey saw a stopped session on a far host whatever the stations knew. The first design asked only hosts that no station covered, which was wrong twice over. An emptied station can take itself for a new site's, if the hosts overhead never met its predecessor.
And a restarted one never covers all hosts again, so every command would have gone back to dialling the sky for a day.

Now the first command after a restart asks everybody, and leaves the stations the hosts that it could not account for. That list is in memory, so it goes with the next restart, and no disk format changed.

## Dead satellites
A restarted station cannot vouch for a host that never answers. These rules were considered for when such a host may be ignored:

| Rule | Verdict |
|---|---|
| Three silent hosts instead of two | Still 4% of the time at each of 40 sites, and it loses the case of two silent and one emptied |
| The station stores which hosts were down | An old disk says so wrongly. Stations also start before their hosts, when all are down |
| Hosts remember a digest of the station's records, which proves its disk current | Covers a quick restart with no delay. It fails after an outage longer than a pass, and needs nearly all former hosts to testify. Not built |
| **A host counts only if it was near the site when it was last heard, and when the stations started** | Chosen. The rule for large skies already counted only hosts that are near now, so this gives up nothing more |

One rule became stricter. While no station of a site answers, any two silent hosts of a cell now fail `list`, and stop names at every site. Those stations may know of a crew that died anywhere.
That makes one dark farm stop creations at the other 39. Names that are unique only within a site would end that, and would break `token NAME`.

## Apps
Sixteen keepers, by rendezvous hashing. Stations were the other place to keep apps, but their disks may be emptied at any time, and a site's uplink is thin.
Keepers remind the next three of an app, which replaces lost copies. A removal does not spread: a counter that merges by its maximum would let a stale host's removal undo a later deployment. So the doubtful case keeps the app.

## Results
The figures are with the manual. The old build was not timed beside them, and the changes were not timed one by one, so no ratio is claimed.

| At 1,600 hosts | Took | Least possible | What is left |
|---|---|---|---|
| `token` | 0.1 s | About 15 ms, for some 40 handshakes | Working out which hosts are over 40 sites, the handshakes, and reading the cluster file. The API's server keeps those, and takes 0.01 s |
| `status` | 1.8 s | The 1.05 s for which a dead host is dialled | Its passes run one after another |
| The first command after the stations start | 1.8 to 2.0 s | The same 1.05 s | Likewise |

To test the new path against the old bugs, 210 cases about commands were run with a build that took every cluster for a large one. 205 passed. Four found that `--wait 1s` takes 2.1 s while a crew is silent, which is still so.
The fifth waits to see a state that lasts a second, and `show` was too slow to catch it.

## What went wrong
- A host that had not needed asking counted as silent ([O450](bugs/o450-dead-satellites-block-commands.md)), and a station that had forgotten spoke for a silent one ([O530](bugs/o530-list-misses-a-far-crew.md)).
- With a debug build on 12 cores, `status` once called 104 healthy hosts silent. A revocation later reached only 390 of 1,600, probably because all were reading the new configuration at once.
  So silent hosts are now called again whenever another answered slowly. `status` has been right since, but its worst time rose from 1.9 to 5.4 s, on a disturbed machine. Whether that cures the revocation was not shown.
- Hosts that are short of processor time never connect ([O453](bugs/o453-starved-hosts-never-connect.md)), so the cases of large clusters run only by name.

## Noticed and left alone
- An idle host starts a thread twice a second to check its disk, which is about a third of its processor time. After the first change of the configuration it also calls its neighbours four times a second.
- For 20 s after a station is killed, hosts still list it, and each command waits 1 s for it.
- `session list` takes 9 s to fail while a whole site is down, since it gives the stations time to start.
- A session that has once been recovered from disks makes `save`, `close`, `move` and `upgrade` ask every host for the rest of its life. The last two need not.
- `cluster authority retire` and `add-stations --disks-are-current` still count dead satellites.
- About one `close` in three took 2 s instead of 0.2. That was not looked into.
