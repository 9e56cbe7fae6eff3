# Are the replaced tests as strict?

Stations, the JavaScript contract and the quicker CI changed or removed many tests. A model that wrote none of those changes read the difference from
`bf8c219` in the tests, cases, harness, simulator, scenarios and `.ci`. **The last commit read is `434e2854`.** Each change had to be as strict with the same faults,
or to test a deliberately changed contract as strictly. The verdicts come from reading. The move of the simulated disk and copy into `simhost` was not compared line by line.

## Looser, and put right

| Change | What was lost | Now |
|---|---|---|
| The eight stories and four cases of R82 and R83 became refusals to resume | A closed session can still serve again if every station forgets. Nothing showed that a returning tombstone spares what it then acknowledged | `forgotten_closes.rs`, with three ways of returning. The story about a term that has jumped is back too. Both passed at once |
| `seeds.rs` ignored every late reopening | Promise 17 could not fail | The filter is gone |
| `without_stations_that_close_is_not_certain_until_they_have_returned` repeats its close | It demanded that returning hosts delete a session after a forced close that had failed, which is O906 | It demands that they keep it, and that a second close deletes it |
| `…however_a_loop_fails` allowed the inputs behind the bad one any fate | A runtime that left them all waiting would pass | They must be answered if the bad one was undone |

A wrong guess on the last: that inputs wait only after a suspension. If a handler runs out of memory and leaves a flag set, its own input fails and later ones are pending. Both reports are true.

## Looser, and still so

- **The simulator's limit for promise 17** (`6f660a9a`) grew by the time to replay every input at half speed, and those seeds lost their slowest hosts. The check had been failing. The miss is open as [R130](bugs/r130-long-replay-delays-reopening.md).
- **The recovery model is gone** (`d9ac771d`). The ground model has no flaw for four of its rules that still hold: those of R8, R14, R15 and R26's returning disk. The model `objections` has since taken them up.
- **R141's case amid planned handovers** went from an expected failure to advisory, so it cannot fail. It is a known issue.
- **A fifth of the mild storm seeds** became single power cuts, and the fixed set did not grow to make up for them.
- **The harness sends SIGHUP** to a host that says it reaches no other (S2), and repeats the command. That cannot hide the acceptance of a retired key, and is not done for an operator with a file of their own.
  It would hide a host that says so wrongly. The Rust tests of operators send the signal only where they say so.
- **S2's revocation through a minority** may now be lost if the command exited with 1. That is the new contract, and the old test was an expected failure.

## As strict

| Change | Why |
|---|---|
| `its_handler_leaves_the_work_to_a_loop_that_has_died` | That input's work is still neither done nor reported. By the contract a handler that returns is handled, and `docs/javascript.md` warns of exactly this. The case demands the suspension's reason, the exact set of pending inputs, and no failure |
| The other JavaScript tests | The same faults. `failed` became `pending` and not failed, and every late failure must now be a handler that threw. Failures between an interval's ticks are no longer varied |
| O122's cases | They demand the refusal, its reason, the client's ending, and that only one session serves after a restore. An original that was suspended and not closed has its own case and story |
| Stories that lost the waits for clients, bystanders and new disks | The same faults must now end in service or in `BehindStations`. Those about objections put the stations back too, so they still reach them |
| A damaged log that a recovery passes over | It is kept until every station has granted, and no longer until an operator speaks. The marks show that it holds nothing acknowledged |
| The oracle's excuse for going back behind the sink | It needs two bad host disks or stale ones, stations that have all forgotten the entry, and a sink that was not heard. Three older excuses went |
| Tests that now run without stations (O96, and three of operators) | Their demands are unchanged, and such a cluster is supported |
| Changes without a majority, forced closes, HTTP answers, T19 | Each expects the new exit status or answer exactly |
| `.ci/run` | Every earlier command is a step, and a step that did not run fails the run. The tests that need a toolchain now use the committed reference app and not the rebuilt one, which still gets its own tests |

## Version 4, the new live path and the new movement of state

The same reading, from `befd53dd` to **`7112c21a`**, again by a model that wrote none of the changes. Every `#[test]` was compared by name with its earlier body, so that none could change
without being seen. The cases, their harness, the simulator's checks, the scenarios and `.ci` were read as a difference. No test became ignored, advisory or an expected failure, and no scenario's limit changed.
The move of the simulated hosts into `simhost` and the rewritten lease model were not compared line by line.

### Looser

| Change | What it lets through | Verdict |
|---|---|---|
| The simulator excused any refusal for 250 ms after its cause had ended, and after a client's first joining (`becd0afb`) | A refusal for any reason, whether or not one was due | **Narrowed** in `042c90d1` to three reasons, after 1.71 s without service. Promise 10 demands that refusal, so the old check asked for two things that cannot both be had |
| The simulator lets a term fall if two disks were damaged and every station forgot the higher generation (`6c8f9d5b`) | A breach of promise 1 as it is worded | **Still looser.** [R222](bugs/r222-term-falls-after-everyone-forgets.md) shows that no design can avoid it, and the list of promises calls row 17 broken by it. Three other checks became stricter |
| A closed log may lack entries that a station has marked (`6d0f634b`) | Entries after the close | Accepted. The oracle rejects any turn after a close, so those hold no input, output or effect. It would not notice a lost note of a later save or owner |
| A dry run takes a cut at the end of copying, and not at its start (`d7c3830d`) | Every receiver is less far behind, so every dry run is easier | Accepted, since a real cut holds the state at its end. T8's dry runs now pass, and **how much of that is due to this was not measured.** T8 stays open |
| A true conflict is believed after 300 s, and not 25 s (O175) | A longer wait | A changed contract, stated as exactly |
| The harness gives `--copy-will-never-run` when it resumes a session with a host down | | A changed contract. `site_without_stations` demands the refusal without the flag |

### As strict

| Change | Why |
|---|---|
| The log's tests of io_uring | The two that still have a subject are in `real_disk.rs`, with the same assertions. The failed writes that one injected could strike only the ring |
| Five tests of core affinity and one of old names of settings, which their authors had not listed | Their code is gone |
| `a_tombstone_from_a_gap_that_an_earlier_build_merged_stops_nothing`, not listed either | Renamed, with the same demands. The migration's tests cover the field that it now sets |
| Tests of old encodings in the running code | Real bases, logs and saves of each release go through the migration instead |
| Two stories in which replay and planned bases were put off for a repair | The rules are gone. `repair_takes_too_long` now decides, with its limit unchanged |
| A late objection, a station that runs twice, the operator's word without stations, and a token on a shared connection | The same faults, with the new contract's outcome demanded |
| Two tests of operators whose stations now forget too | Stations would otherwise undo the set-up. The assertions are the same |
| Helpers that find bytes in a log | They now also find bytes that span a stamp. A search for secrets would otherwise have passed wrongly |
| The test of a rotting log looks for 480 bytes of its input, and not 1,200 | Stamps split a longer run. The flipped bit and the assertions are the same |
| A command's list of parts is no longer at the end of its header | The test still demands that the two headers differ in that list alone |
| T7's `first_failed_turn` lost its mark | Its set-up and demand are unchanged. It covers only a small state, and T7 stays open for large ones |
| The transfer tests run three at a time (`90efe35e`) | No fault, timeout or assertion changed. They lose only the load that they happened to put on each other |
| The lease model | It keeps five terms, stepwise elections and all six flaws, and adds others |
| Promise 17 in the simulator, and the cases of R4, R29, R141 and H42 | Stricter. Replay is excused only in proportion to the state, and those cases now decide |

## R72's close

The last step of `power_cut_after_the_copy_had_a_rejection` is now a case of its own, which is expected to fail: see [O1103](bugs/o1103-former-owner-does-not-close.md). A model that had not written the split found the same steps, flags and limit.

## O915's set-up

Its case runs from directories that `bf8c219` wrote, and no longer from that binary. Its demand and its waits after the upgrade are the same. Nobody else has checked that.

## A station that has lost its record (R901)

| Test | Change |
|---|---|
| The cases of H916 and H917, `stations_are_added:in_place_of_one_that_is_gone`, and the stories `a_power_cut_of_everything_needs_no_client_bystander_or_service` and `a_recovery_waits_for_every_station_whatever_an_operator_accepts_until_it_is_revoked` | With an emptied, damaged or revoked station they demanded a recovery with no operator, which is R901. They now demand the wait, and then service after a word that accepts no loss |
| The simulator's demand that a session reopens | It allows that wait while a station that lost its disk has no whole record. In return, an emptied or revoked station no longer excuses a loss, and must be refilled once faults end |
| The stories, the simulator and the station's unit tests | A session is announced to its stations first, as `create` does |
| `stations_that_forget_excuse_that_only_if_the_sink_was_not_heard` | Its stations are put back, since emptied ones now excuse nothing |
| `without_a_note_no_client_service_or_operator_is_shown_anything` | It demanded service from a station that restarts while the other is down, which is O902. It now demands none, and then service once the other is revoked |
| `one_station_hides_a_rollback:it_once_started_before_its_disk_was_mounted` | Its set-up gives the station time to be refilled. It is still expected to fail, and would otherwise pass by chance |

Nobody else has checked these.

## Judged by a tester who did not write the changes
- `audit/history.py`, `audit/safety.py` and the commands' test service accept R903's longer key even if there was no recovery. They do demand that an effect keeps its key.
- `rollbacks.rs` has the same assertion, but `move_to(0)` makes one set-up easier.
- `confirmed_change_is_dropped` and `station_keeps_a_change_to_itself` have the same demands in other scenarios. The first may now tell the stations, and the second no longer has a host that missed the change.
- Nobody else has checked K1230's set-ups, `a_session_that_stops_owing_nothing_keeps_its_promises`, or the two forecast tests that K902's fix changed.

Another tester read the changes that came with the stations' catching up, and judged these looser:
- H916, H917, `in_place_of_one_that_is_gone`, and the stories `a_power_cut_of_everything…` and `a_recovery_waits…` now supply an operator. `without_a_note…` now needs a revocation. That is the cost of giving a station with a lost record no say.
- The simulator's `needs_operator` excuses the wait after one lost record.
- `vouch_for_disks` passes `--stations 1`, which the advised command does not.
