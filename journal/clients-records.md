# Checking clients' records under faults

A model that had not seen the journal ran real processes at `0362d81b`, and checked what clients and the service saw with its own checker. That caught all six corruptions that were planted in a record.

| Runs | Result |
|---|---|
| 142 power cuts, of which 136 dropped unsynced sectors or names | Some were back to back, so there were 237 reopenings of a session. None lost anything or needed an operator. The median took 2.5 s, and one took 5.2 s on saturated cores |
| 502 restarts in 62 clusters, each with an old, empty or revoked disk | Of 1,506 outcomes, 482 sessions served with nothing missing. The rest did not serve in the 5 s that were watched. No key was used twice in 29,474 effects, with 103 accepted losses |
| Nine runs of mixed faults, with 55 saves, 34 restores and 28 upgrades | No loss or wrong answer. Two did not settle: one by a bug in the client, and one on saturated cores, which was not traced |

Four earlier runs were discarded for a bug in the script. Its two finds came from aimed cases: [R1560](bugs/r1560-one-old-disk-passes-for-two.md) and [O1561](bugs/o1561-session-waits-for-a-revoked-host.md). It did not judge the limits on time.

## A second check
Another model extended that checker, which again caught six planted corruptions. It made 53 runs, of which the last 15 were at `b624572f`, with apps in C and JavaScript and a WASI command.

| What | How many |
|---|---|
| Records | 913,692 acknowledged inputs, 27,372 effects, 2,119 terms and 1,670 clients |
| Faults | 881, with 143 power cuts and 168 partitions. Restarts had 142 empty, 168 old and 50 damaged disks |
| Commands | 391 moves, 211 upgrades, 358 saves, 267 restores, 306 closes and 5 upgrades from `193c9407`. 104 were killed midway, and 175 raced |

No input was lost, no output was wrong and no effect was applied twice. These runs never put both stations back, and accepted no loss.

Ten runs were flagged. Three waited for an operator as documented, and four had mistakes in the scripts. Three stalled on overloaded cores, which is the likely cause and is not proved.
Recoveries needed `--disks-are-current` 40 times, after a station had lost its record.

The lead repeated its widest mix on a release build of `21fd6bc5`: 15 runs, 183,647 acknowledged inputs, 5,652 effects and 265 faults, with 34 power cuts. The checker found no promise of safety broken.
One client was neither served nor refused for 2.9 s, on a shared machine. That has not been traced.

[The list of promises](../audit/promise-list.md#the-independent-list) has its verdicts.

## Version 6, jobs and live data
A model that wrote none of this code extended the same checker. Its app now submits chains of jobs, sends every turn as a transient output too, notes who leaves and returns, and can check a 9 MiB asset. Its clients lose their records and join afresh.
The verdicts are model-labelled. The machine was shared, so no limit on time was judged.

| Binary | Faults | Runs | Faults injected | Acknowledged inputs |
|---|---|---|---|---|
| `3b93b6a9`, and from halfway `2783c236`, once after a kill and once after SIGTERM | One or several at a time | 2 | 38 | 34,167 |
| `2783c236`, with jobs and live data | One or several at a time, and in one run any hosts' disks | 3 | 60 | 49,955 |
| The same with the fixes of O1981 and O1982, before they were committed | Several at a time | 2 | 55 | 17,967 |

Together those had 7,248 effects, 7,625 jobs, 166,677 transient outputs, 105 joinings afresh and 414 terms. There were 29 power cuts, and starts on 41 old, 18 empty and 8 damaged disks. 90 moves, 54 upgrades, 70 closes and 63 restores succeeded, and 29 commands were killed.
No input was lost, no output was wrong, no effect was applied twice, and each job had one result. These runs never put both stations back, and accepted no loss. `--disks-are-current` was given 9 times, each after a station's or several hosts' disks had been spoilt.

- Two runs were flagged for a `saved_through` of 0. Each such client was joining afresh, and had yet to be given its position, so the checker was wrong.
- In one of them, a power cut during a restore left a session that had never run, and that the script closed by force. The restore was repeated, and lacked nothing. Whether repeating alone would have cleared it was not tried.
- Two more runs never began, for a mistake in the script. Two shorter ones on a build from before `2783c236` are not counted, and one of those showed R1980.
- The new checks were not tested with planted corruptions.

### Aimed runs
Some of these were on builds from shortly before `2783c236`.

| What was tried | Result |
|---|---|
| About 8,000 calls to a server that ignores keys, through some 400 moves, upgrades, failed turns, drains and SIGTERMs | None was repeated, and the app had each true answer |
| A close during a call, with a move, a kill, a freeze, a restart of every host, a newcomer or a congested client | The app had its answers, and the client its outputs |
| A close during a call, and a save | [O1981](bugs/o1981-restore-repeats-an-answered-call.md), [O1982](bugs/o1982-earlier-save-lets-a-failed-order-go.md) |
| Two operators drop 20 events, amid 21 moves and faults | Exactly those 20 were dropped |
| A close behind a proxy, and then a fault, a drain or a new session of that name | The outputs were kept, except for [O1984](bugs/o1984-station-restart-drops-kept-outputs.md) |
| Chains of jobs, computed again from their arguments | [R1980](bugs/r1980-job-loses-its-state-untold.md) |
| A watcher joins while video is running | [O1985](bugs/o1985-late-watcher-gets-a-dependent-frame.md) |
| Joining afresh after expiry, a revocation, a suspension or a close, and beside a frozen station with an older `open` | As documented |
| The same, for a client that expired under `3b93b6a9` | O1983: its output 2 had a second value. After a power cut its old process then disputed the log, which stopped the session |
| Nine sessions with `3b93b6a9`'s SDKs, and its JavaScript client, go through the upgrade | All carried on |

Not tried: jobs in JavaScript or Rust, whether jobs delay turns, that every live input is either sent or reported as dropped, assets near their limit, and the changes to keys and revocations.

### On `9be00e3e`

The lead ran the same rig five more times, with fresh seeds 901 to 905: 100 faults and 72,178 acknowledged inputs, and none was found lost or wrong. The lead wrote the conversion to version 6, so this repeat is not independent. Two runs were flagged, and neither was traced.

- In 903, which was set to upgrade from `3b93b6a9`, a restored session waited for an operator, and said so. Both stations had restarted, one on an old disk, and 3 s later three hosts were killed, of which one came back empty. The rig counts that as stuck.
- In 904, an interrupted founding left a session that needed an operator. And a client that had had one input acknowledged was told `unreachable` with a `saved_through` of 0.

O1983's reproduction crashed where it looks up the old output with the new one's number, since there is none. That is what its fix should do, but the script gave no verdict.

## Marks on the way, and named services
A model that wrote none of this code extended the same checker. Its app now calls two names at a server that ignores keys, and one that honours them. The server records each request as soon as its head has come.
It repeats the secret in its answers, and sometimes hangs up, gives a 504, is slow or is down. New faults cut or delay the link between stations, strike a station while it holds messages, and strike a source that has a request open.
The verdicts are model-labelled. The machine was shared, so no limit on time was judged.

| Binary | Runs | Faults drawn | Acknowledged inputs | Calls | Messages that stations released |
|---|---|---|---|---|---|
| `7cca6a72`, and in one run a build from minutes before | 6 | 87 | 42,985 | 2,964 | 72,493 |
| With O2081's fix, before it was committed | 2 | 60 | 22,711 | 2,280 | 38,288 |
| With `b4335553`'s marks that are not answered. One run began on `3b93b6a9` | 3 | 68 | 34,273 | 1,395 | 61,488 |
| With stations' files written in advance, and a power cut once one had been reused | 1 | 1 | 175,841 | 0 | Not counted before the cut |
| A later build without O2081's fix, six runs at once on five cores | 6 | 24 | 48,495 | 1,871 | 73,920 |

No input was lost, no output was wrong and no effect was applied twice. No call reached the ordinary server twice or out of order, no result was false, and the secret was in no host's or station's file.
Of the calls, 7,440 were answered, 743 were not sent and 298 were unknown. In the runs without faults, no handover made one unknown. Five were sent over 3 s after their deadline, all without [O2081's fix](bugs/o2081-call-is-sent-after-its-deadline.md).
While one station's syncs took 40 ms, none of 593 acknowledgements came sooner. There were 28 power cuts, 199 moves, and starts on 40 old, 33 empty and 7 damaged disks. `--disks-are-current` was given 11 times, each after disks had been spoilt.

The checker caught each of 12 corruptions of a record, five of them in calls. The check of slow syncs was not tried on a faulty build.

- Four of the last six runs were flagged or slow. One missed the script's time to settle and then caught up, two took about 50 s to serve everybody, and in one a client was neither served nor refused for up to 3.3 s.
  In the two that were traced, an input that loops for ever needed about 20 s to use up its second of processor time. The others were not traced.
- One more run waited for an operator as documented, while still on `3b93b6a9`, and is not counted. Two were lost to a mistake in the checker.

### Aimed runs
These were on `7cca6a72`.

| What was tried | Result |
|---|---|
| 256 open calls with 32 MiB, through a move to a new host, a save and a power cut | Each was sent once. A restore named them all as unknown |
| A drain, or SIGTERM, during a call | The host waited for the answer |
| Every host's disk goes back to before a call's answer, and the loss is accepted | The open calls were unknown, and none was sent again |
| A close with `--save` during a call, a close while the server is down, a forced close, and an app that loses its permission | As documented |
| 16 odd answers: to `HEAD`, interim, without a length, broken off, redirects, and with the secret across chunks or in the status line | Each status was true, and the secret was masked |
| A compressed answer with many headers | [S2080](bugs/s2080-compressed-answer-holds-a-secret.md) |
| A deadline that passes during a power cut | [O2081](bugs/o2081-call-is-sent-after-its-deadline.md) |
| A last turn's call that outlasts the close's wait | [O2082](bugs/o2082-repeated-close-hides-an-unknown-call.md) |

Not tried: early notes, both stations put back, a station's replacement, HTTPS, and calls from JavaScript or Rust.

**Noticed and left alone.** A restore counts the inputs and effects that the original made after the save, but not its calls. `session close` counts open calls as "effects".
In `marks_on_the_way.py`, a cut link must now drop 10 messages where it was 50, and the case of a restart no longer checks that its station was holding any. Their demands on the client's outputs are unchanged.

## The same mix on `04c38e32`
Six runs of 120 s, side by side, with idle-priority seeds of the simulator on the same cores: 110,404 acknowledged inputs, 4,419 calls, 5,626 effects, 214,835 messages released by stations and 125 faults. Three were clean.

| Run | What the checker said | What it was |
|---|---|---|
| 3001 | An input failed that should not have. Eight later ones and two upgrades are lost | The checker lost its place at the failed input. With that one counted as failed, the same record has nothing missing or wrong. The input had run out of memory, and its client was told so. It should have succeeded after a collection, but another client's inputs ran just before, under back pressure. That looks like [the cost of O1670's fix](bugs/o1670-busy-clients-displace-a-second-try.md#cost), which is not proved |
| 3005 | A session needed `--disks-are-current`, and no station had lost its disk since the last time | It was being restored while two of four hosts were killed, one onto an old disk. A station had been emptied 30 s before. Nothing was lost. Not traced |
| 3004 | A session was left `disputed` | Disks from before its close had been put back, and it says so |

## Short leases, own packets and rewritten code
A model that wrote none of this code read everything since `1795fee3`, and ran the checker of [the second check](#a-second-check) again. That one has no jobs, live data or named services. The verdicts are model-labelled.

Leases now start at 58 ms, so it gained faults of about that length. They come in bursts of 4 to 14, and strike sources and stations, alone or several at once:

- pauses of 30 to 300 ms;
- links that are cut or delayed for as long, in one direction or both, or that repeat and reorder half their packets.

It also gained two checks, of which the second was not in the first five runs. The service must get no call of a term after one of a later term. And on the wire, the numbers of a connection's [own packets](own-packets.md), which are their nonces, must only rise.
The checker still caught each of seven corruptions of a record. The two new checks were not tried on a faulty build.

| Binary | Runs | Faults drawn | Short pauses and cuts in those | Acknowledged inputs | Effects | Terms | Own packets |
|---|---|---|---|---|---|---|---|
| A build from before limping sources and bare marks, on overloaded cores | 5 | 83 | 291 | 133,742 | 7,040 | 337 | Not counted |
| `9bcf066d`, with one or two cores a run | 7 | 156 | 505 | 300,130 | 11,939 | 553 | 2.7 million |
| `af78b710`, with two cores a run, beside other tests | 6 | 162 | 441 | 312,457 | 14,907 | 496 | 2.9 million |

No input was lost, no output was wrong and no effect was applied twice. No old term called the service, and no nonce was repeated. The machine was shared, so no limit on time was judged.
The last six runs had 23 power cuts, 7 more in which any hosts' disks went back, and starts on 30 old, 18 empty and 7 damaged disks. `--disks-are-current` was given 7 times, each after disks had been spoilt.
These runs never put both stations back, and accepted no loss. The only later change to the product is the fix of O2243, which was read and not run here.

- One run at `af78b710` was flagged for an upgrade that the command had denied and the history has. That is [O2243](bugs/o2243-committed-upgrade-is-denied.md), which `1795fee3` has too.
- In another, one client was refused as `unreachable` during a burst of short pauses, while its session was being closed and saved. The script keeps no record of a run that it does not flag, so this was not traced.
- One run at `9bcf066d` was flagged as 3001 was, above: a sound input failed under back pressure. With that input counted as failed, the record has nothing missing or wrong.
  This time it was traced, to [O2241](bugs/o2241-congested-input-loses-its-second-try.md). The first guess at a case had a timer overtake the input, and passed. It takes a second client.
- Three of the first five runs took 21 to 61 s to serve everybody again. In the worst, inputs that loop for ever needed up to 15 s each for their second of processor time. The other two were not traced. All later runs but one leave that input out.
- One more run began on `1795fee3`, and is not counted. Hosts of the new build refused its directories with a clear error, since a crew's record has gained a field within version 6, which was never released.

### Aimed runs
| What was tried | Result |
|---|---|
| 76 drawn apps of 60 functions each, with NaNs, SIMD, long sums and small loops. They ran on `1795fee3`, and their saves were replayed on a new build, the last 40 on `af78b710` | All three engines agree with every log. `drawn_code_replays_alike` keeps two of them. One batch gave no verdict, since its directory was deleted by mistake, and was run again |
| The donor of a 32 MiB base is killed at about 70%, while the app fills and zeroes pages | Another donor completed it, in 7 s where a whole base takes 13. The two states' hashes agree |
| `close --all --save` is killed and repeated, while a source is paused and killed | Each save has every acknowledged input |
| `close --all` after a save that one session has outrun | That session is kept |
| Every flag that accepts a risk, with `--all` | [O2240](bugs/o2240-many-sessions-take-risky-flags.md) |

Not tried: a source so busy that it takes two ticks together, a source that limps for long, appends across thin links, the console, and an upgrade from `3b93b6a9` or between two versions of the protocol. Those rest on their authors' tests.

### Found by reading
- A bare mark skipped a note's test that the source knows all of the record's stations. A station now takes none between a change to that list and the next note. No harm from it was shown. Bare marks are not in the model.
- The first fix of O2241 let an input run after a close had begun: [O2242](bugs/o2242-second-try-follows-a-close.md).
- Nothing was found in the rewriting of modules, own packets, leases, the cache of blocks, syncs on the live thread or the reuse of memory for bases.

### Are the changed tests as strict?
| Change | Verdict |
|---|---|
| The oracle's close, for K1892 | Yes. It excuses only a client that has never joined, and that started under 200 ms before the first request to close |
| The oracle's retelling, for K2090 | It allows one case more, and is still bounded by one telling. Its seed no longer reached that case, so it was given a unit test |
| Seven stories that start from long timeouts, and one that watches for 1 s in place of 0.6 | Yes. Their assertions are the same, and they need a lease that outlasts an election |
| A dead station's pause, in `vouching.rs` | Yes. It follows the new rule, and is now bounded on both sides |
| A backlog of long turns, in `slow_hosts.rs` | Yes, with one more assertion |
| `slow_source_is_excused.py`, for T3 | Yes. Its demand is the same, and T3 would still break it. Its set-up now accepts any `TooSlow` in the host's log, even from the warm-up, so it could pass without having tested anything |
| `drawn_skies_strand_sessions.py` | Yes. It has the same seeds and one more demand, and two marks of failure are gone |
| The lab's count of relay threads | It only states a setting. A run's own limit on the relay's lateness is unchanged |
| `flipped_memory.c` | Yes. It flips the same bits. That the crash which prompted it was the test's own is likely, and not proved |
| Three fingerprints of stored types | They changed with no new version, which holds only because version 6 is unreleased |
| Calibrated hosts, for K370 | They are faster under load than they were, so `slow-sky.toml`'s figures cannot be compared with earlier ones |

## Early notes, the HTTP API and TLS
A model that wrote none of this code gave the checker jobs, transient outputs, presence and named services again, and added the last turn of a close. Its stations can now use TLS, and its cluster can go from version 6 to 7 amid the faults.
The checker caught each of 11 corruptions of a record, four of them in calls and transient outputs. Its checks of jobs and of presence were not tried on a corrupted record. The verdicts are model-labelled. The machine was shared, so no limit on time was judged.

| Binary | Runs | Faults drawn | Acknowledged inputs | Calls | Jobs' results | Plain closes |
|---|---|---|---|---|---|---|
| `4575be64`, with the earlier checker | 4 | 92 | 109,865 | | | |
| `4575be64` | 16 | 276 | 429,569 | 8,814 | 29,498 | 161 |
| The same code, raised to version 7 one process at a time | 6 | 132 | 160,121 | 3,186 | 12,177 | 18 |
| With O2420's fix, and closes aimed at power cuts | 2 | 78 | 18,119 | 482 | 1,496 | 71 |
| With early notes, at up to 500 inputs a second over links of up to 10 ms. Two runs had TLS, and two a raise | 6 | 86 | 375,475 | 7,157 | 21,425 | 3 |

No input was lost, no output was wrong and no effect was applied twice. No call reached the ordinary server twice, no result was false, and the secret was in no log, base, save, command's output or console's page.
Of 19,639 calls, 15,565 were answered, 2,895 were not sent and 1,133 were unknown. The rest were open when their session or run ended. Each job had one result, which its chain's arguments give.
In five runs without faults, with 335 terms, no watcher missed any of 215,952 transient outputs, and no job lost its state in the four whose count allows for chains that began without one.
The runs with the extended checker had 65 power cuts, 33 more in which any hosts' disks went back, and starts on 180 old, 93 empty and 27 damaged disks. `--disks-are-current` was given 26 times, each after disks had been spoilt.

- Four runs were flagged for a missing last turn, in five closes. That is [O2420](bugs/o2420-close-skips-the-last-turn.md).
- One was flagged for a founding that a kill had interrupted. The script closed it by force before the restore was repeated, and now repeats first.
- One stopped because the script gave no `--disks-are-current` for sessions that it was closing, after a station's disk had gone back.
- Three took 20 to 62 s to serve everybody again. In the worst, the script's own bursts of output had congested the session, on a machine with a load of several hundred. The other two were not traced.

Six more runs, five on `21bd1398` and one on a later build with the changes for swamped sources, were clean: 105 faults, 230,178 acknowledged inputs and 4,652 calls. So was one more of the API.
In the first runs over TLS, watchers missed most transient outputs. That was the checker's client, which read one TLS record in 6 ms. With that mended, the same seeds missed none.

### The HTTP API
Six backends created sessions through two servers, let clients in, revoked one and closed them, and repeated what failed. Some sent a request three times at once, and some raced two keys for a name.
Seven runs had 456 such sessions, 7,084 requests and 122 faults of hosts, stations and servers. No key gave two sessions, no list lacked an open session or had a closed one, and no revoked client had a later input acknowledged.

- One run left three sessions for an operator: [O2421](bugs/o2421-repeated-create-leaves-a-session.md).
- In another, a backend gave up on a request after 0.3 s, and its repeat got `name_taken`. The first attempt was still running, and created its session 5 s later, once the name's holder had closed. So a 409 does not speak for an earlier attempt that got no answer.

### Aimed runs
| What was tried | Result |
|---|---|
| With early notes, both stations' syncs take 80 ms, or one's 30 ms, or the followers' 80 ms | No acknowledgement or output came sooner than such a sync allows, at either station or a terminal, also across moves |
| The JavaScript client sends about 24,000 live inputs, among ordinary ones, through 18 kills, freezes and cuts | Each ticket was reported once, as sent or dropped, and truly. No useless frame was sent |
| An app in JavaScript with 735 jobs and 149 calls, through 17 moves and faults, and then a last turn with two calls | Each had one true result |
| 19 malformed or odd answers that repeat the secret, and nine spoilt secret files | It stayed out of the app and the disks, except as a header's name or in UTF-16 |
| A close while inputs are held, a client is congested or no host is in range, and a last turn that traps | The app had its last turn. The trap kept the session as `unsaved` |
| `save`, `upgrade`, `resume` and `close` with `--all`, on 12 sessions with awkward names, while hosts die | As documented, but for the names of repeated saves |
| `create --from` with 11 bad files, and then killed and raced while a host and a station restart | Each name had one session |
| The console, with foreign `Host` headers, and while hosts die and return | It followed `status`. One page called all four stations silent while three of five hosts were dead and the machine's load was in the hundreds, which did not recur |
| About 35 malformed requests to the API, 600 idle connections, and its credential given to commands | Each was refused with a reason, or served as documented |
| A station's certificate is replaced by nine files, six of them bad, and 700 peers stall its handshake | Its headset was never dropped, and a new one was served. Two of the six only had a byte order mark or a last comment, and those now load |

Not tried: calls over HTTPS, jobs and calls from Rust, the C# client, the API across a change of keys, and both stations put back.

**Noticed and left alone.**
- When `save --all` is repeated, a session's good save is in `NAME-ID.2`, and `NAME-ID` keeps the unconfirmed one. Only `index.tsv` says so.
- A chain of jobs that began without its state loses it again at every move, and is told each time.
- A secret that a server repeats as a header's name reaches the app in lower case.
- `session create` takes an empty name, which the API refuses.

### Found by reading
The first fix of O2421 had `create` delete a session that the stations call unstarted. With both stations put back, that deleted acknowledged inputs: [O2422](bugs/o2422-create-ends-a-session-that-ran.md). The fix was taken out.
Nothing was found in early notes, a fence's fitted lease, the API's server, or TLS. Detours of logs and the lab's new layout were only skimmed, and the C# client was not read.

### Are the changed tests as strict?
| Change | Verdict |
|---|---|
| An unprepared crossing pauses for one near hop less, in `crossing.rs` | Yes. It has the same tolerance on both sides, around a shorter pause |
| Alerts' series, in `metrics.rs` | Yes. A label that a rule names may now be one of several, as stations' series need, and stations' pages are checked too |
| The simulator's operator discards a session that has missed its last turn | It would pass a return of O2420 that the close owned up to. A story and a case demand the turn itself |
| The lab tries a creation again if a station was late | It is only the set-up, and a failure that lasts still fails the run |
| `slow_source_is_excused.py` | Stricter. A move from its warm-up no longer counts |
| The suite for any client, and the renewal of a certificate | Stricter. The new check of a displaced client uses one token, and its form with two is kept as O2400's case |
| The cases' radio, stations' format 4, and the planted upgrade | Yes. They follow new options, a new version and moved lines |

### On the final code
The same model repeated the check on a release build of `e5a82f94`, with fresh seeds 5301 to 5313, six runs at a time on two cores each. Runs lasted 40 to 95 s, and no limit on time was judged.

| What | Runs | Faults drawn | Records |
|---|---|---|---|
| The whole mix. Two runs had TLS, and three were busy enough for early notes | 10 | 134 | 235,832 acknowledged inputs, 7,236 effects, 4,810 calls, 17,009 jobs' results, 565,129 transient outputs and 35 last turns |
| The HTTP API | 2 | 24 | 117 sessions, 1,880 requests and 22,398 acknowledged inputs |
| The JavaScript client's live inputs | 1 | 9 | 14,228 sent and 2,600 dropped, each reported truly |

No input was lost, no output or result was wrong, nothing was applied or called twice, and no secret leaked. The mix had 14 power cuts, 10 more in which any hosts' disks went back, and starts on 30 old, 26 empty and 6 damaged disks.

Run 5301 was flagged and stopped early, so its sessions' final states were not compared. A station was killed during a restore, all hosts and most stations then lost power, and that station came back empty.
The attempt kept its name as `missing`, so every repeat was refused. No host had logged anything of it. With a station emptied, nothing proves that it never ran, and the manual asks for `close --force`, which the script does not give for that state.

The README's first app and the tutorial's cluster worked as typed on `21bd1398`. The demo, `cargo test` and `cargo install` were not run by this check.

| Read last | Verdict |
|---|---|
| The fix of T2470 | Sound. An effect leaves once it is noted, whatever is wanted |
| `a_source_that_slows_down_is_left` waits for its start to pass | Its assertion is the same, and fewer moves count. The wait steps round a needless move after a slow start, which no test shows now |
| T905's case narrows its link until the kill | As strict. The link is whole again after the kill, and the demand is the same |
| Seed 54000012980 of the simulator, which reports discarded outputs | A gap in the oracle. A client of a restored session's original first called during a suspension, was never admitted, and was truly told `discarded`. The operator is not told of it |
