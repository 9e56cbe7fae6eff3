# Bugs

One file for each bug, which begins with "Fixed", "Partly fixed", "Open" or "Outside the fault model". Each says who found it.
[The known issues](../../README.md#known-issues) are all that are not fixed, and any that still has a case that is expected to fail. `audit/test_documents.py` checks that.
One that no rule can tell from a harmless history is [outside the fault model](../../docs/promises.md#outside-it), and keeps its case.

| Letter | Area |
|---|---|
| R | Recovery, disks and repair |
| O | Commands, saves, clients and apps |
| H | Crashes and hangs |
| S | Security |
| K | Checks that pass when they should not, or fail by chance |
| T | Refusals and waits that the promises forbid |

## What the fixes cost

Each file has its own costs. These are the ones that an operator or an author met at `bf8c219`. [Stations](../stations.md) have since removed most of the waits, and [the changelog](../../CHANGELOG.md) has later changes.

| | Since `171906a` |
|---|---|
| Availability | After a lost majority, a recovery waits for every host that could hold the session ([R1](r1-former-crew-forks-a-session.md)), and for every client that was connected ([R19](r19-unseen-rollback.md)). Nothing is acknowledged while fewer than two disks could rebuild the session ([R5](r5-only-the-source-has-a-base.md)). A host serves nobody while it knows that its trust is out of date ([S2](s2-retired-key-after-empty-disk.md)). Two hosts with disks that a session's log has never heard of make its recovery wait for an operator ([R66](r66-hosts-out-of-reach-count-as-new.md)). A closed session that owes outputs is recovered too, and waits for all three voters ([O49](o49-restart-ends-a-download.md)). So does a revoked voter together with another new disk ([R87](r87-revoked-voter-blocks-a-recovery.md)). While a service is down, each session that owes it an effect moves every 30 s ([H39](h39-source-cut-off-from-its-service.md)). A recovery after a restart takes up to a second longer in a signed cluster ([R29](r29-census-from-an-old-book.md)). After an upgrade from protocol 3, nearly every session on five or more hosts needs `resume --accept-loss` once ([R65](r65-earlier-logs-go-by-dates.md)) |
| Refusals | A client behind a backlog is refused for a while after a fault, where it used to wait in silence ([T4](t4-no-answer-behind-a-backlog.md)). With large payloads on a slow link that can happen with no fault ([T12](t12-refused-behind-a-long-queue.md)) |
| Disks | The log, bases and saves are version 3. Version 2 is read, and cannot be gone back to ([R74](r74-earlier-build-meets-new-records.md)). Earlier ones are refused, and left as they are. Each write to the log takes two syncs ([R22](r22-damage-to-the-last-frame.md)). A log with blocks that the disk refuses is kept beside a copy, which needs hard links and room ([R54](r54-passing-read-error.md)). With 1,600 hosts, each base has about 18 KB of their disks' identities. Builds before [O84](o84-no-room-for-the-waking-input.md), [O101](o101-command-never-wakes.md) and [O118](o118-command-poll-oversleeps.md) cannot replay the turns that those change, although the version is the same |
| Latency | In three pairs of runs of the farm, the median went from 2.6 to 3.2 ms above the floor, **which is over the limit of 3**, and the pause's p95 from 10 ms to between 12 and 18. The likely cause is [the second sync](r22-damage-to-the-last-frame.md#cost) |
| Hosts | Connections speak only version 4 ([R26](r26-former-crew-confirmed-without-the-later-disks.md)), so all hosts and terminals are upgraded together. Their disks are still read. They take about 9% more processor time, since io_uring is off ([T10](t10-long-pauses.md)). The messages that [O82](o82-rival-replaces-a-confirmed-layout.md), [O89](o89-upgrade-fails-a-done-input.md), [O122](o122-restore-beside-a-resumed-original.md) and [O139](o139-reservations-take-their-own-room.md) added did not raise that version. Earlier builds drop or refuse them, so those fixes hold only once every host has them |
| Headsets | A client that may lack outputs after a close is told `discarded` ([O30](o30-closed-without-its-outputs.md)). A client repeats its last `confirm` after `opened` ([O18](o18-open-confirms-outputs.md)), keeps at most 65,536 inputs under way ([O15](o15-honest-client-out-of-step.md)), and answers a ping before it takes over a token ([O16](o16-live-headset-displaced.md)). `failed` can follow an acknowledgement ([O19](o19-javascript-handler-fails-after-waiting.md)). It sends only 16 KiB until a new connection is served ([H26](h26-backlog-delays-the-takeover.md)). `failed` says whether the input was undone ([O93](o93-failed-does-not-say-undone.md)). A client that no source has served hears of a close a second later ([R83](r83-given-up-close-ends-clients.md)), or not while a member is cut off ([R95](r95-cut-off-member-hides-a-close.md)). A revoked client may be told that no input is known to be saved ([O123](o123-revoked-client-is-told-too-many.md)) |
| Apps | JavaScript apps must be built again. The first command on a module compiles it for all three engines ([H1](h1-module-takes-hosts-down.md)). A session can have at most half of a host's memory ([H3](h3-memory-limit-only-at-admission.md)), and a host keeps room to cut its largest ([H19](h19-sessions-fit-only-in-one-order.md)). After a failure in a JavaScript app, an input that makes no progress for 10 s is reported as failed ([O19](o19-javascript-handler-fails-after-waiting.md)), which is not always true ([O87](o87-failed-and-done-all-the-same.md)). A JavaScript app that is built now needs hosts that have `memory_limit` ([O100](o100-garbage-fills-memory.md)). Turns wait for a slow client if no other keeps up ([O104](o104-command-outruns-its-client.md)). They wait up to 10 s for one that has fallen silent ([O141](o141-short-absence-ends-the-only-client.md)). An upgrade holds inputs for up to 0.5 s if any is unfinished, and then needs `--fail-unfinished` if one still is ([O89](o89-upgrade-fails-a-done-input.md)). Timers wait for the inputs of a client that they have outrun ([O121](o121-slow-client-is-never-served.md)) |
| Commands | A change of the sky or addresses, and a key's retirement, need a majority of the hosts or a flag ([O82](o82-rival-replaces-a-confirmed-layout.md)). Restoring is `close --save` and then `restore`, and a close that would drop inputs since a save needs a flag ([O2](o2-documented-restore-loses-inputs.md)). A command that acts needs a name or a whole id ([O1](o1-close-wrong-session.md)). `status` fails while two hosts of a cell are silent ([O28](o28-status-misses-a-silent-crew.md)), and a short save exits with 1. Only the owner of a state calls the service, and a restore needs a flag if another owner's rejections cannot be learnt ([R43](r43-restore-repeats-a-rejected-effect.md)). A forced close waits for its tombstones to reach the disks ([O106](o106-forced-close-is-not-stored.md)), and a restore after one needs a flag if most of the crew is silent, even once revoked ([O96](o96-restore-beside-revoked-hosts.md)). `authority retire` must be told what to do with changes that the operator's file lacks ([S2](s2-retired-key-after-empty-disk.md)). Once two hosts of the sky are revoked or have no address, every restore after a close without a source needs a flag ([O96](o96-restore-beside-revoked-hosts.md)) |

With no fault, the fixes up to `55dfdee` cost nothing that three pairs of runs could show. These are `baseline.toml`, run alternately on a 32-core machine with nothing else on it. All six passed, with every input served and no refusal.

| | Pause p95, ms | Median latency, ms | Slowest catch-up, s | µs per input |
|---|---|---|---|---|
| `171906a` | 6.1, 6.0, 7.6 | 15.3, 15.2, 15.2 | 0.39, 0.30, 0.56 | 160, 142, 146 |
| `55dfdee` | 6.1, 6.2, 6.2 | 15.3, 15.3, 15.3 | 0.63, 0.50, 0.33 | 151, 147, 149 |

Nor did those from `0a8102b` to `55f4e69`, on another such machine. These runs of `baseline.toml` had seed 7202, and were cut to 90 s. All six served every input with no refusal, and all six were marked as failed:
they had fewer than the 100 handovers that the scenario expects, and their medians were over the limit of [T13](t13-median-over-its-limit.md). The promise on the pause was marked as broken too, and the line that said why was not kept. Short runs of the farm get that verdict for having too few handovers.

| | Pause p95, ms | Median above the floor, ms | Slowest catch-up, s | µs per input |
|---|---|---|---|---|
| `0a8102b` | 8.4, 7.1, 7.1 | 3.41, 3.12, 3.06 | 0.47, 0.43, 0.36 | 169, 148, 146 |
| `55f4e69` | 8.0, 7.2, 8.7 | 3.19, 3.04, 3.14 | 0.41, 0.49, 0.45 | 153, 145, 149 |
