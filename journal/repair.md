# Repairing sooner

A source keeps inviting a host that has fallen silent, and takes it back as soon as it accepts. While its clients have no service, it waits for nothing that it would wait for only to save a base.

## The problem

A silent host was passed over for 3 s, however soon it was back, and its sessions often lacked a standby meanwhile. The simulator also had eight seeds in which one fault, or none, cost a refusal or left a crew unsound.
Each was traced, and each cause now has a story in `stories/repair.rs` or `stories/undo.rs`. Times are the stories' virtual ones.

| Seed | Cause | Change | Before | After |
|---|---|---|---|---|
| 9414232 | The only other host in range was being passed over, though it was back | It is invited meanwhile | It votes again after 3,150 ms | 200 ms |
| 9305001 | The winner of an election was out of range, and waited to hear from the source that had just died | It counts that one as lost at once. An invitation leaves as soon as it is wanted, and the most needed learner is enrolled first | A host in range is a member after 438 ms | 38 ms |
| 9161997 | A source that had set said that it was working off a backlog, which forbids its followers to leap | It no longer does, and a copy that clients wait for leaps rather than replay for over 0.5 s | | |
| 9405393 | A successor whose syncs took up to 0.9 s was never hot, and never stalled either | It is replaced after 5 s, or at once if the source has set | Never replaced | |
| 9309967 | Another process's goodbye cost a client its place in a full session | A token that two processes have tried must also be silent for 250 ms | | |
| 40008496 | A voter's base was paced over 20 s | It is due within 10 s | | |
| 9428428, 40098731 | Failing inputs used up the hot copies | [A checkpoint](undoing-a-turn.md) | | |

Of 30,000 fresh seeds, one failed before these changes, on failing inputs. With all of them, none of the first 20,000 of those did, and that one was among them.

## A second sweep

Once seeds had far hops, relayed logs and upgrades, 6 of 30,000 fresh ones failed, all on time. Four had a cause that could be removed. With those changes, 2 of another 20,000 failed.
[The promises](../docs/promises.md#service) list what is left.

| Seed | Cause | Change | Before | After |
|---|---|---|---|---|
| 74009144 | The only live voter's entries went over a link that ended at the lost host | No path is used that ends at a member which is not heard | The worst wait is 454 ms | Under 300 ms |
| 74008665 | A second process with the same token overwrote a client's complaint with each hello | Only the process that complained can take it back, for 250 ms | The session moves after 900 ms | 184 ms |
| 73017754 | A winner that was out of range began a change of crew 25 ms before a voter in range counted as hot, and no fence can be sent during one | It waits up to 150 ms for such a voter, once | Refused | A fence 0.36 s after the election |
| 73014481 | Clients took turns by number. Each turn of one that was not paced began the round again, so paced ones with high numbers got none | The one that was served longest ago goes first | Refused | Served, but an input still waits 2 s |

## What counts as being back

| Option | |
|---|---|
| Any message from the host | Not tried. A restarted host asks after its sessions, but one with an empty disk says nothing, and one that is cut off in one direction would be taken back again and again |
| **Its acceptance of an invitation** | Chosen. It shows that messages pass both ways and that the host has room, and needs no new message |

A host could still answer invitations and nothing else. So it is taken back early only once in 10 s.

## A terminal that is killed in an outage

The new terminal begins its 1.8 s afresh, and the audit saw a headset told after 3.67 s. The headset could tell the terminal how long it has waited, but a terminal that is killed at 1.75 s and takes
0.3 s to come back is too late whatever it is told. So the headset's library now reports the refusal itself. In `headset/test/client.test.js` that case is told at 1.80 s.

## A swap that kept a dead voter

The [audit](audit.md) lost a session to two emptied disks, 5 s apart. Between them the source had swapped out its live voter and kept the dead one: after a stall both counted as lost, and the tie went to the lower number.
A planned swap could do the same in the second before a death is noticed. A voter now leaves only while the other has answered within 150 ms, which costs nothing, since no change could commit without it.
In that run a learner then failed to replace the dead voter, probably because its log was over 150 ms behind on a busy machine. To replace a lost voter, it may now be up to 1 s behind.

## A batch that ran for seconds

The audit also lost four sessions to two disks that were emptied 10 s apart, on hosts with one core each. Replacing a dead voter usually takes 0.6 s, and there took up to 17 s. The crew cannot change while a batch of turns runs,
and a batch was sized by how long earlier turns had taken, so one ran for 11 s when turns went from microseconds to 50 ms. A batch now ends after 30 ms, as one that has emitted too much already did.

## Wrong guesses

- **That a full session could always wait 250 ms before it gave a place away.** A story holds that a goodbye frees it at once, and for a token with one process that is right.
- **That a turn which ran out of time could always be tried again after 0.5 s.** A session's first turn was then tried twice on one host, before any follower had reported.
