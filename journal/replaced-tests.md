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

## Changes after `662efd6b`
Three testers who wrote none of them read the tests that changed up to `7e1004b6`. In their words, these are less strict. [K1404](bugs/k1404-replaced-tests-reach-less.md) is the part that can be mended.
- restore_beside_revoked_hosts (O96), all but the last case: the stations are now cut off, so `restore` stops at ensure_stations_answer, and the cases accept "does not answer" in place of "could still". The rules for revoked or removed hosts in admin/src/owner.rs still run after stations lose their records, and these cases no longer reach them.
- site_without_stations:a_closed_session_is_not_resumed_while_its_last_tombstone_is_silent (R83): `it_is_not_resumed` checks only the blanket refusal. gap_hiding_an_end still runs after stations lose their records. closed_session_serves_again covers three silent hosts, but not one silent tombstone, the naming of the host and flag, or the client being told of the close.
- site_without_stations:a_silent_crew_keeps_its_name (O150): it no longer demands that the refusal names the silent hosts.
- site_without_stations:a_save_from_a_host_that_never_returns_holds_up_a_close_from_another_machine (O2): `it_is_saved_and_is_not_closed` has no silent giver and no later input. The gap is admitted in known-issues.md, with no test.
- set_crew_loses_its_name (O150): it now has running stations that hold the name, so it passes without hosts_before_a_gap, which the same commit extends to sites with stations. It needs a form with emptied stations.
- first_station_dies_and_stops_the_site (T1225): the site has a working station throughout, so the trigger is gone. This case no longer kills one of a site's first two stations before they are listed.
- first_stations_give_a_name_away, restarted_first_station_gives_a_name_away: the silent session is now unconfirmed, not serving, and is not awaited until it serves. The demands are the same.
- stations_are_added:to_a_cluster_that_serves: it lost its demand on `status`, and starts with one station. The next case checks that text, but not the exit status.
- stations_are_added:a_headset_at_a_station_waits_for_no_note (in 5cbeaefe): it allows one more trip to the ground, by design.
- stories/stations.rs no_fault_of_one_station_of_two_delays_a_client_or_a_handover: 260 ms is allowed where 60 was, by design. Its new name says "once", which is false for a slow disk (T1413), and it does not catch that.
- stories/stations.rs only_a_client_that_is_not_at_a_station_waits_for_a_round_trip_to_one: deleted. It fixed the exact latency, and its replacement checks durability only.
- stories/log_paths.rs commits_that_depend_on_a_detour..., and Stage::expect_no_service_for in every story: each allows 8 ms more, which is the new round trip.
- stories/fence.rs a_handover_delays_a_client_without_a_station_no_more_than_one_at_a_station: the measured control became a constant, HOP + 1. It gained cases with a station down. I did not measure whether that constant is higher.
- stories/disputes.rs a_crew_restarted_from_old_disks_neither_overwrites_nor_releases_the_real_members: the stale crew is now killed before the exact history is checked. Only one input is served beside it.
- stories/former_crews.rs it_shows_nothing_more_although_it_is_never_reached: it passes a made-up `up_to` in generation 1, which the command never sends, to get past the new bound.
- old_station_undoes_a_plain_close (O1228): it repeats the close with both stations up before the rollback, so the first fault is no longer made. The fix is the exit status, and `--json` still says `closed: true` for a close that can be undone.
- source/confirmation.rs `a_source_that_inherits_an_accepted_loss_keeps_the_keys`: deleted. The stories still check the key, but nothing checks that a source which inherits an accepted loss logs `LostEffects`.
- tests/stories/effects.rs `a_lost_effect_keeps_its_key_...`: it pinned the key as number 1 with no suffix, and now compares with whichever key was sent first, so the number is no longer checked (slight).
- tests/stories/stage/mod.rs: `position_calls` counts `Call::Position` only, so tests that bound or forbid questions miss `UncachedPosition` (slight).
- audit/stories.py `races`: BAD_TIMER became a failed input, so no race of restore against resume has a kept event any more, which is just where a copy now suspends itself at once.
- cli/tests/operator/owners.rs, four tests (`of_restores_that_race_...`, `finishing_a_restore_...`, `a_copy_that_is_out_of_reach_...`, `a_close_that_stalls_...`): the failed timer became three failed inputs, with the same loss of cover.
- cli/tests/operator/cells.rs, endings.rs, saves.rs: the resume that must succeed now has `--drop-event`, which is another request (`ResumeWithoutEvent`). They no longer show that a plain resume works in another cell, or after a copy was closed. It follows the changed contract.
- cli/tests/operator/service.rs, lab/src/sink.rs and sim/src/sink.rs: as strict as before, but each accepts a new effect's key with no digest, so none would notice if `DigestsFrom` were never logged.
- audit/cases/slow_link_with_a_long_queue.py:with_inputs_that_take_half_a_second_each: less strict. It was `expected_to_fail`, which decides a run, and is now `advisory`, which cannot fail; so is the new case for outputs. The fix of T12 is held only by a unit test of the client with hand-made, perfectly even arrivals, with no source and no link.
- audit/cases/proxys_pongs_end_a_close_early.py:and_the_headset_confirms_nothing: its mark is gone and its demand is the same, but the case now hangs the client up (`client.leave()`) before it waits for the close. Without that, `need(closing.wait() == 0)`, which held before, fails: the close waits 10 minutes. No test covers a headset that stays connected or has gone (see T1442).

Nobody else has checked these:
- `every_base_is_corrupt:on_every_host` demands `suspended` in place of the final `lost`, and an ending after a close.
- Seven set-ups in `host_misses_a_retirement` and `retirement_out_of_reach` expect a retirement that is not confirmed.
- `commands_ignore_a_full_output` accepts status 1 as well as 2.
- Draw 189 has left T6's `refused_for_good` for a case that is expected to fail. It had passed by chance, and fails on about one seed in three.
- Two set-ups in `emptied_host_in_a_majority` expect a change that is not confirmed, and the third has stations.
- The harness and the lab run `station --init` on a directory that does not exist.
- The search of the model `replicas` that finds R1365 is not in CI. That bug's story is.

## Changes for O1405, R1365 and R1243
- Three stories restart every station with at least one disk empty, and expected service with no operator, which is O1405. They now demand the wait, give the word, and then demand service: `a_station_does_not_take_one_hosts_tombstone_...`, `a_new_source_has_nothing_noted_...` and `a_restarted_station_lets_nothing_be_shown_...`.
- Three stories in `stations.rs` revoke a station that no other has copied. They now send what `--discard-records` sends, which the command needs there.
- `a_crew_restarted_from_old_disks_does_not_release_a_real_member_that_asks_it` demanded that the real members' logs stay as they are. Those two now recover the session, so it demands that no entry changes until a crew has been confirmed with all of them.
- The model's `a_revocation_makes_no_station_current_...` no longer shows that its rule is needed, since a record in doubt now stops the same histories. It demands that the properties hold, with an empty disk as before and with an old one.
- `a_log_holds_the_marks_only_once_...` let a station that no record lists lack its record, which is R1365. It now allows that only on a first disk.
- `refused_create_ends_a_running_session`, and `forget_a_silent_crew` in `stations_keep_endings`, restart every station with a record lost. They now demand that the session asks for an operator's word, and give it. Their other demands are the same.
