# The simulator's excuses

The simulator had passed 100,000 seeds at a time while real processes lost data, since it excused those losses.
Each excuse was taken out or narrowed, and fresh seeds were run. [The promises](../docs/promises.md#what-the-simulator-excuses) list those that stay, and a test compares that list with the code.

| Before | Now |
|---|---|
| After a rollback behind the service, all that the service reported was discarded | Nothing is. The service goes by keys, and knows which effects a rollback lost |
| A mark counted once it was written | It counts once it is synced |
| A station's simulated disk copied a record from its memory when only the mark was written | It stores only what was written |
| A mark bound nothing if its station had forgotten a grant | Removed. No seed needed it |
| A closed log could lack any marked entry | Removed at first. Two seeds then lost entries after a closing session's last turn, so those are excused, if they hold nothing that a source would not log again |
| A removed client could be served after any two damaged disks | Only after a rollback |
| A reopening was not timed if any client lied, or a close had been asked for | It is, unless liars alone dispute the log, or the close is committed |
| Service after a power cut was timed for one client, in plans without incidents | For every client that is present and has no other excuse |
| Power cuts had no slow hosts and no loss on laser links, and replaced a fifth of the mild storms | They have both, and follow the storm as a second run |
| A lower term, a long replay, a refusal that was due, a release on its way | As they were, but listed and counted |

The oracle does not take the commits of an unconfirmed crew on stale disks for history. That is no excuse: whatever such a crew emits or deletes is still checked.

A second reader judged `crates/check/src/service/rare_refusal.rs`, and found no excuse beyond promise 11. After a fatal fault it skips the limit on reopening, but reports "not tested".
It is generous in two ways. A fault counts for 5 s after its end, and any two faults excuse a refusal, even a clock's jump beside a slow service.

## The excuse for a closing log
A model that had not written `excused: entries after the last turn` read it against the code. It was sound but for one note, and has been narrowed.

It applies only if the part of the log that is kept is final or closed, and no client or service was shown anything of the rest. So no input, output or effect can be lost under it.

| A lost entry | Verdict |
|---|---|
| A client's claim, confirmation, leaving or return | Sound. Hellos, or their absence, say it again. At worst outputs are offered again |
| An answer that was a success | Sound. The effect is repeated under its key |
| Time served, a confirmation, a change of crew, a term's first entry | Sound. The recovery logs its own, and no turn is left that could depend on them |
| The end of a plain close | Sound. `wind_down` logs it again once nothing is owed |
| A forced close | **Too wide.** It gives up what is owed, and only an operator or a station can say so again. It is no longer excused, and `a_lost_close_is_excused_unless_it_was_forced` shows that |

The list names the notes that may be lost, so a new kind is not excused. A lost rejection is reported, but no seed has shown one.

## The seeds
From 1520000000 on, 52,000 plain seeds and 13,000 harsh ones were run, and 6,500 plans with a power cut in place of their faults.
They ran on three builds that follow `147c32f1`, without the fixes of stations and apps that were made beside them. 22 failed, so a seed may do something else today.

| Seeds, less 1520000000 | What failed | Cause |
|---|---|---|
| 243438 | A host deleted the last copy of an acknowledged input | It had been rightly released. Then its crew's three disks were emptied, all eight disks were put back, and the network delivered the release again, 36 s late and to a new process. [R1690](bugs/r1690-late-release-deletes-the-last-copy.md), fixed |
| 122075, 300055 | A closing session went back behind a mark | In the first, both stations had been emptied, and the lost entry said that a client had left. See the table above |
| Power cut 50430 | Late reopening | [R1521](bugs/r1521-lost-votes-restart-a-recovery.md), fixed |
| Power cut 20328 | Late reopening | [R1522](bugs/r1522-slow-voter-delays-reopening.md) |
| 151239, and power cuts 140107, 290336 and 320127 | Late reopening | No source had a hot copy for over 3 s. Probably R1522 too |
| Power cuts 230091 and 230424 | Late reopening | [R1523](bugs/r1523-moves-restart-a-confirmation.md) |
| 241350, and power cut 50309 | Late reopening | A slow replay was followed by handovers. Not traced further. The simulator gives a crew that has set no time to move a base, although promise 17 does |
| 123729 | Late reopening | The session was serving a backlog of 1,000 inputs. The check now leaves out the backlog of a client that has been away |
| 152481, 242458 | A needless refusal | [T1524](bugs/t1524-admitted-client-told-session-is-full.md), fixed |
| 33346 | Neither a new input served nor a refusal within 2 s | A voter died 60 ms before its planned removal. The source never noticed, so a client behind a backlog was not told. Open, under [T5](bugs/t5-failing-seeds.md) |
| 122448, and harsh 100304 and 340290 | The same | In the first two, a client was behind a backlog through several faults. Not traced further. T5 |
| Power cut 140458 | A client was told nothing for 2.02 s | It was told that the session had reopened, and stayed congested with no input served. T5 |
| 273779 | An input waited 2.01 s | 18 clients joined a source that was too slow. T5 |

With those other fixes merged, 20,000 more plain seeds and 10,000 harsh ones were run from 1521000000 on, which makes 101,500 runs in all. Eight failed. The first was the only failure of safety, and the others have not been traced.

| Seeds, less 1521000000 | What failed |
|---|---|
| 160717 | A client was falsely told that too few disks are left. [R1525](bugs/r1525-storm-gives-a-false-reason.md), fixed |
| 1341 | Late reopening, after a replay of 2.6 s |
| 1406, 40011 | A client was refused after a single fault |
| 21261, and harsh 170444 and 190227 | Neither a new input served nor a refusal within 2 s |
| 121878 | A voter was not whole 20 s after the last fault |

With R1525 and R1690 fixed, 1341, 1406, 21261 and 40011 still fail. 121878 passes, for no known reason, and the two harsh seeds were not run again.

Just before those fixes, 8,100 plain seeds and 2,000 harsh ones were run from 1690000000 on. With them and the narrower excuse, 19,400 and 4,800 were run from 1691000000 on.
None of the 34,300 broke a promise of safety. Six were late, and all six fail without the two fixes too.

| Seeds | What failed | Cause |
|---|---|---|
| 1690002612 | Late reopening | The source had no hot copy for 3.3 s, and a handover followed. Probably R1522 |
| 1691014695 | Late reopening | It moved eight times while it was unconfirmed. Probably R1523 |
| 1691005532 | Late reopening | Its crew took 1.8 s to get a source, and it then moved twice. Not traced further |
| 1690000887, 1691017790 | Neither a new input served nor a refusal within 2 s | Not traced |
| Harsh 1691023422 | A client was told nothing for 2 s | Not traced |

## The last sweep
At `21fd6bc5`, 20 of the 100,000 seeds from 1709000000 failed. Every fifth block of 2,500 was harsh. None lost an input, diverged or had two emitters.

| What failed | Seeds |
|---|---|
| A false reason for a refusal (R1731, R1732) | 1709007173, 1709079320 |
| A refusal after one fault | 1709002225, 1709008704, 1709015864, 1709025859, 1709034814, 1709040314, 1709058850, 1709063244, 1709078990, 1709093418 |
| Neither service nor a refusal within 2 s | harsh 1709010787, harsh 1709011428, 1709054366, 1709081979 |
| Late reopening | 1709019576, 1709019892, 1709089629 |
| A crew that is not whole 20 s after the faults | harsh 1709099788 |

The 18 after the first row have not been traced, and count under [T5](bugs/t5-failing-seeds.md). Of all 20, 17 also fail before the fixes of R1322, R1525 and R1690.

With [R1731](bugs/r1731-unseen-forced-close-gives-a-false-reason.md) fixed and [R1732](bugs/r1732-closing-session-is-said-to-be-recovering.md) traced to the oracle, 15,500 plain and 9,000 harsh seeds were run from 1940100000 on, at 0.09 s of a core each.
None broke a promise of safety. 1940103344 had a refusal after one fault, and 1940506948 neither service nor a refusal within 2 s. Neither was traced.
With O915, O1542 and R1940 fixed too, 1,650 plain and 1,500 harsh seeds from 1941000000 on all passed.

## The mutants
In 25 files on stations, confirmation, owners, effects, divergence and lines, each condition was forced to be true and to be false, and each assignment or method call that is a statement was left out.
An environment variable chose the mutant, so one build served for all. Each got the protocol's unit tests and stories in which it changes a value, cheapest first, for up to 6 s.

| Of 1,512 | |
|---|---|
| 967 | Failed a test |
| 237 | Passed every test that reaches them |
| 308 | Passed those for which there was time |

None was given the simulator, the other crates' tests or the cases, so that overstates the gap. Many survivors change only when a request is repeated.
But no test of the protocol had a rejected effect, a damaged record, or a refill without a lease. Survivors that seemed to matter to safety got unit tests, in
`station/tests/records.rs`, `source/stations/tests/`, `source/tests/calls.rs` and `source/life_cycle/tests/`. 93 of the 545 were then seen to fail one of those.

These may matter to safety too, and still have no test in the protocol: the effects that are sent after a takeover (`effects_before_takeover`), a later owner that a census finds (`node/owner.rs`),
a forced close that an unconfirmed crew hears of (`heed_stations`), a confirmation in a joint crew, and the seal of a late objection. The code that copies lines, in `crates/transfer`, was not mutated.

## Version 6

50,000 fresh seeds ran on `9be00e3e`, in blocks of 2,500 with every third block harsh: 15,000 from 2,710,000,000, 10,000 with jobs from 5,420,015,000, and 25,000 with live data from 8,420,000,000. Seventeen failed.

| Reports | Seeds | |
|---|---|---|
| A client joins again | 8420022237 (harsh), 8420024454 | [O1891](bugs/o1891-joined-after-a-removal.md) |
| Two values for one number; a close that owes outputs | 8420000841, 8420019045 | The oracle's error, [K1892](bugs/k1892-oracle-counts-a-removed-clients-broadcasts.md) |
| Not reopened within 5 s | 8420000346, 8420001292, 8420010057, 8420011542 | Not traced |
| Neither served nor refused within 2 s | 8420014388 (harsh), 2710009809, 5420023387 | Not traced |
| Refused after one fault | 8420009099, 2710008460, 2710010226, 5420018996, 5420023464, 5420024054 | Not traced |

All four late reopenings are in seeds with live data, and so was a fifth, 8310002458, on `2783c236`. So they may be new.

## With named services and the stations' link

50,000 fresh seeds ran on `04c38e32`: 12,500 with the link from 32,000,000,000, as many harsh ones from 33,000,000,000, and as many with calls from 22,000,000,000. The rest were 7,500 from 8,540,000,000, of which the last third were harsh, and 2,500 each from 5,430,000,000 and 2,720,000,000. 22 failed.

| Reports | Seeds | |
|---|---|---|
| A close that owes outputs | 22000000337 | The checker's error by its trace, [K1892](bugs/k1892-oracle-counts-a-removed-clients-broadcasts.md) |
| The app is told of a call again | 22000003201 | [K2090](bugs/k2090-oracle-forgets-a-retelling.md) |
| Not reopened within 5 s | 32000000849, 32000000855, 22000000742, 22000004671, 22000007332, 22000011653 | Not traced |
| Neither served nor refused within 2 s | 33000000781 (harsh), 32000003853, 22000004798, 22000006217, 33000008520 (harsh), 32000011985 | Not traced |
| Refused after one fault or none | 32000001889, 22000000240, 22000003921, 32000005596, 22000006091, 22000006436, 22000012269, 2720001887 | Not traced |

Nineteen of the twenty misses on service are in the 37,500 seeds with calls or the link, and one is in the other 12,500. So those features, or the load that their seeds add, may make misses more frequent.

## With fitted timeouts

These seeds have clocks that differ by 5%. On the protocol of `db4fd50d`, three blocks of 5,000 ran to their end, from 49,000,010,000, 49,000,020,000 and 49,000,025,000, of which the first and last were harsh. None broke a promise of safety.
Three more blocks were stopped after a minute, with no result. The slowest seed of the first takes 8 s, and passes.

| Reports | Seeds | |
|---|---|---|
| Neither served nor refused within 2 s | 49000010600, 49000014790, 49000027584, all harsh | Not traced |
| Refused after one fault | 49000020094 | Not traced |
| Not reopened within 5 s | 49000021519 | Not traced |

An earlier sweep of 2,500 found [O2270](bugs/o2270-overtaken-report-repeats-a-call.md).
