# Commands on many sessions

600 sessions cannot be upgraded by hand, and a shell loop neither stops well nor knows what it has missed. [sessions.md](../docs/sessions.md) describes the commands.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What runs for each session | The function that the command on one session calls | A faster path for many | Saves and closes are full of rules against loss |
| How a second run carries on | It asks the sessions what is left | A file of progress, or a controller in the cluster | That works from any machine, and also finds sessions that were created meanwhile |
| How fast it starts | One alone, and one more at once for each that ends | All 32 at once, or fixed batches | A bad version hits one session, and no slow one holds up a batch |
| What limits it | 256 MiB of state at a time on each host | One session for each site | Neighbouring sites share hosts, and small sessions need not wait |
| A session that cannot be seen | Fails the command, after the others are done | Being left out | "All done" would be a wrong answer |

Only saves need a record, since a session does not know where it was saved. A rerun that skipped every whole save in the directory would make a nightly job do nothing after its first night.
So a finished directory is refused, an unfinished one counts for six hours, and each save that is skipped is verified first.

## What changed when it was brought back

It was first built for `b38d524f`, which [was never released](unreleased/README.md). That build found sessions by [a survey that grows](unreleased/finding-sessions.md), whose rules predate several fixes (O909, O911).
Today's creations, saves, closes and resumptions assume that every host was asked, so they still ask every host, for each session. Only these take a shorter way, in `admin/src/shortcut.rs`:

| Command | Asks | Falls back to every host unless |
|---|---|---|
| `token` | The stations, and then the crew that they name | Every station answers and has its records, they know one such session, and its source serves with a lease |
| `upgrade`, each time that it polls | The session's last known holders | One of them serves with a lease |

`status` used to fail while any two hosts of a cell were down, which at 1,600 is always. It now fails only if `session list` would doubt those hosts too.

Showing the loss of a recovery counts as the operator's having seen it (O907). So `resume` on many sessions stops before that, and asks for the session to be resumed by itself.

## 1,600 hosts

The target was `status` and `session list` within 2 s, `token` within 0.2 s, 600 sessions created within a minute and upgraded within five, with 3% of the hosts dead.
Commands that write still ask every host. They were made fast by asking all at once, and once for many sessions.

These are from **one run** of `benches/constellation/run.py --seed 1 idle create look console upgrade`, with a release build of about `56e083e5`, which also had timing probes in the live path, on 32 AMD EPYC cores that ran nothing else.
It has 1,600 host processes, 48 of them killed, 80 stations, and 600 sessions of 64 KiB spread unevenly over the 40 farms. The links are loopback, so light time is left out.
After the creations and after the upgrade, every session is sent an input and must count all earlier ones. No answer was wrong.

| Seconds | Median | Worst | Of | Target |
|---|---|---|---|---|
| `status` | 1.94 | **2.02** | 3 | 2, missed once |
| `session list` | 1.88 | 1.90 | 5 | 2 |
| `token` | 0.15 | 0.18 | 10 | 0.2 |
| `session show` | 1.85 | 1.87 | 2 | |
| `deploy` | 3.92 | | 1 | |
| `session create`, alone | 1.91 | 1.92 | 3 | |
| The same, 16 commands at once | 3.42 | 3.51 | 16 | |
| `session create --from`, of the other 581 | 6.87 | | 1 | |
| All 600, in those three ways | 16.1 | | 1 | 60 |
| `session upgrade --all` | 8.7 | | 1 | 300 |
| The console's first answer | 2.05 | | 1 | |
| The age of its later ones | 3.3 | 5.3 | 24 | 15 |

A dead host is dialled for 1.5 s, which is the floor of every command that asks all hosts. **600 separate `create` commands would miss the minute:** 16 at once take 3.4 s, so about two minutes in all. So would the HTTP API, which surveys for each request.
The hosts took 3.0 cores when idle, and 9.6 with the sessions and the console. Each idle one had 11.5 MiB.

### What was in the way

The earlier build was not timed on that machine, and the changes were not timed one by one, so no ratio is claimed. The shares below are from `perf` on a busy machine.

| Found | Evidence | Change |
|---|---|---|
| Handshakes used P-384 | Over 30% of a `create`'s processor time among 400 hosts. `b38d524f` had fixed it, and that had not been brought back | X25519 |
| Hosts of an unsigned cluster dialled each other for ever | By reading. It did not affect this benchmark, but stopped the lab's large runs | [O550](bugs/o550-unsigned-hosts-dial-for-ever.md) |
| The live thread counted the book's cells in every round | 2% of a busy host among 400, and it grows with the book | The count is kept |
| One thread made all handshakes, 128 at a time, and dead hosts held their places | 1,600 handshakes cost the caller over a second | A socket for each 128 hosts, up to eight. Each has a thread while it has many calls to make |
| A dead relay was dialled once for each of its stations, and a busy one held up the calls behind it | By reading. Some 60 stations in the North Sea share their hosts | Calls pass each other, and a host is dialled once in an exchange |
| `create` waited for the dead again to choose a crew, and again to find the source | 3.2 s, against 1.6 for `status`, among 96 hosts | It passes over hosts that its survey found silent, and first looks for the source among the founders |
| Listing the hosts over a site built that site's timetable for placement | 52% of a `token` | `Sky::hosts_over` |
| Where silent hosts had been was worked out for all 40 sites | 4.5% of a `status`, after the wait | Only if no station speaks for one of them |

`create --from` runs the single command's function for each session, with its checks at every station. Only the survey is shared, and it is made again once it is 5 s old.

### What failed

- **Letting a dial stop counting after 50 ms,** much as `b38d524f` did, so that dead hosts would hold no place. On a busy machine that sent all 1,600 dials at once, and again every 150 ms. It was replaced by a plain limit of 256 calls, which 48 dead hosts do not fill.
  Both builds failed on that machine, so this was not shown to be better.
- **Every full run on a machine that was also compiling.** The hosts got about five cores. Commands took up to 68 s, living hosts and stations were called silent, and creations failed with errors that said so.
  The first guess was that the commands' own dials caused it. `top` showed that the machine had no idle time, and the same code then passed on a quiet one.
- 400 hosts on five cores never reached a usable state before these changes.

### What remains

1. [O2380](bugs/o2380-dead-satellites-and-restarted-stations.md). The benchmark's stations have never restarted. Once both of a site's have, two dead hosts near it stop all creations until they are revoked. **That matters more than any time above.**
2. `status` could ask for hosts' builds while it waits for the dead, which should save about 50 ms. Dialling for only 1.05 s, as `b38d524f` did, would save 0.45 s, and call more slow hosts silent.
3. `save`, `close` and `resume` on many sessions ask every host for each session that needs work. They have not been timed with 1,600 hosts.
4. With real distances, a handshake and a call take three round trips, and 256 at a time would add about two seconds. The stations that share a relay are also asked one after another.
5. Headsets and pauses in the console; `host drain --plane`; `session list --site`.

`audit/cases/tools/large_sky.py` checks the answers, and not the times, with 132 hosts of which five are dead.

## Times of `b38d524f`

From `benches/constellation/run.py`, with 3% of the hosts dead, and sessions of 64 KiB spread unevenly over 40 sites. Each column is one run. Where there are two figures they are the median and the worst.
After the creates, the upgrade and the drain, every session is sent an input and must count all earlier ones. None was wrong.

| Seconds | 256 hosts, 80 sessions. Debug build, 12 cores of a busy machine | 1,600 hosts, 600 sessions. Release build of `071d28bc`, 32 cores |
|---|---|---|
| Create one, by command | 0.30, 0.42 | 0.25, 2.04 |
| Create one, by API | 0.17, 1.99 | 0.15, 1.91 |
| Create all, 16 at once, by command | 8.0 | 21.1 |
| The same by API | 7.7 | 11.5 |
| Repeat a create, by API | 0.02 | 0.02 |
| List, by command and by API | not run; 0.18 | 0.17; 0.04 |
| Token, by command and by API | not run; 0.01 | 0.09; 0.01 |
| Close one, by API | 0.13, 2.10 | 0.14, 2.10 |
| `upgrade --all` | 1.7 | 5.6 |
| `save --all` | 3.4 | 15.2 |
| `close --all` | 1.5 | 3.2 |
| Drain the busiest plane | 1.9, with 17 sources | 3.5, with 86 |

The links are loopback, so these leave out light time. Sessions of 256 MB were not tried. The API is faster than the commands because it keeps its sky and its connections.
A create needs about ten round trips and four syncs, which is some 20 ms here. Most of the other 130 ms is one wait between polls, of 100 ms.

A debug build of 1,600 hosts on 12 cores of a busy machine took 114 s for 600 creates. A profile of a like run gave the API's threads 5% of those cores, and the hosts and stations nearly all the rest. In such runs a create sometimes got a 503 because a founder did not answer in time.

## What was tried

- **A close asks the last source for its tombstone first.** A session without clients is deleted as soon as it has closed, and the command would then ask every host for it, twice. This was found by reading, and not timed by itself.
- **Reading again only at sites that could not vouch** (`d8965f08`, reverted). A create reads all 80 stations up to four times, and this should have made that about two. With 256 hosts on a busy machine, alternating, 48 creates took 11 to 47 s with it and 5 to 6 s with an older build.
  The two builds also differed in how they dial, so the cause is not known. The target was met without it.

## Left alone

- Polling every 100 ms, since the targets are met five times over and more.
- A session that is created on the old version during `upgrade --all` is not upgraded until the next run.
- A drain is only in a host's memory, so a host of the plane that restarts takes sessions again.
- On a starved machine, 14 of 336 closes outlasted their 10 s, which stops the command until it is run again.
