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
Today's saves, closes and resumptions assume that every host was asked, so they still ask every host, for each session. Only these take a shorter way, in `admin/src/shortcut.rs`:

| Command | Asks | Falls back to every host unless |
|---|---|---|
| `token` | The stations, and then the crew that they name | Every station answers and has its records, they know one such session, and its source serves with a lease |
| `upgrade`, each time that it polls | The session's last known holders | One of them serves with a lease |

`status` used to fail while any two hosts of a cell were down, which at 1,600 is always. It now fails only if `session list` would doubt those hosts too.

Showing the loss of a recovery counts as the operator's having seen it (O907). So `resume` on many sessions stops before that, and asks for the session to be resumed by itself.

## Times today

**Nothing has been run with 1,600 hosts.** These are from one run each of `benches/constellation/run.py --hosts 96 --sessions 24 --threads 4 --seed 1 --site hornsea --site dogger-bank`, with three hosts dead, on three cores.
The earlier build is a release build, and the later a debug build.

| Seconds, median | `1795fee3` | With this change |
|---|---|---|
| `token` | 1.56 | 0.07 |
| `status` | 1.58, and it fails | 1.61 |
| `session list` | 1.57 | 1.57 |
| `session create` | 3.22 | 3.24 |
| `upgrade --all`, `save --all`, `close --all` | | 4.7, 11.7, 10.0 |

Every 1.5 s is one pass that waits for a dead host. With all 40 farms, neither 160 nor 400 hosts came up on three cores. Idle, the 80 stations took half of those and the hosts the rest, with no one function above 2%.

## What remains

1. Run the constellation with 1,600 hosts on a whole machine. `b38d524f` needed eight sockets, at most 32 handshakes at once and a dial of 1.05 s to bring `status` under 2 s (`admin/src/exchange.rs` there). None of that is here.
2. `session create` and `deploy` wait twice for the dead, so 600 creations, 16 at once, will take at least two minutes. They need a way to check a name and choose a cell without asking every host, and that is a rule of safety.
3. `save`, `close` and `resume` on many sessions ask every host for each session. One recent survey could serve several.
4. Stations' metrics, and headsets and pauses in the console; `host drain --plane`; `session list --site`; apps that are kept by name.
5. The HTTP API, TLS at stations, the suite for clients, and a C# client.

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
