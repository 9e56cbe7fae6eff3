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

## As strict

| Change | Why |
|---|---|
| The other JavaScript tests | The same faults. `failed` became `pending` and not failed, and every late failure must now be a handler that threw. Failures between an interval's ticks are no longer varied |
| O122's cases | They demand the refusal, its reason, the client's ending, and that only one session serves after a restore. An original that was suspended and not closed has its own case and story |
| Stories that lost the waits for clients, bystanders and new disks | The same faults must now end in service or in `BehindStations`. Those about objections put the stations back too, so they still reach them |
| A damaged log that a recovery passes over | It is kept until every station has granted, and no longer until an operator speaks. The marks show that it holds nothing acknowledged |
| The oracle's excuse for going back behind the sink | It needs two bad host disks or stale ones, stations that have all forgotten the entry, and a sink that was not heard. Three older excuses went |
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
| The harness gives `--copy-will-never-run` when it resumes a session with a host down | | A changed contract. `stations_without_records` demands the refusal without the flag |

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

## What became of the looser tests

Testers who wrote none of the changes read them up to `7e1004b6`, and named the looser tests. Another model that wrote none then took each of those, and each that nobody had read, at `147c32f1`.

### Made as strict again

| Test | What was lost | Now |
|---|---|---|
| The cases' harness | It sent SIGHUP to a host that said it reached no other, and repeated the command | It does neither. Two cases send the signal themselves |
| `vouch_for_disks` | It added `--stations 1` to the advised command | Only the case that has revoked a station does |
| O96's cases | They stopped at a silent station | They go on through emptied stations, and demand "could still run" |
| The cases of R83, O122, O150 and O2 without stations | Only the blanket refusal was left | `stations_without_records`. O2's fails: [O1541](bugs/o1541-emptied-stations-forget-a-save.md) |
| `set_crew_loses_its_name` | Running stations held the name | Also with emptied ones. One sky fails: [O1542](bugs/o1542-emptied-stations-miss-a-set-crew.md) |
| T1225's case | None of a site's first two stations died | One does. The command must fail and name it, and a repeat must open the session |
| O911's and O1224's first stations | The session was not awaited until it served | It must serve its note |
| `stations_are_added` | The exit status of `status` | It must be 1 at a site without stations |
| `commands_ignore_a_full_output` | It took 1 or 2 | Each command has one status |
| `only_a_client_that_is_not_at_a_station…`, deleted | Nothing bounded the latency | `an_input_waits_for_three_round_trips`, with no slack |
| `it_shows_nothing_more_although_it_is_never_reached` | It made up a mark | It passes the stations' own |
| `a_lost_effect_keeps_its_key…`, and three sinks | The key's number, and that a new key has a digest | That story demands both |
| `position_calls` | It missed the uncached question | It counts both |
| Races of restores, in `owners.rs` and the audit | None had a kept event | `of_restores_and_resumptions_that_race_with_a_kept_event_one_serves` |
| `cells.rs`, `endings.rs` and `saves.rs` | A plain `resume` | `cells.rs` has one again. `of_restores_that_race…` has one after a closed copy |
| `a_source_that_inherits_an_accepted_loss_keeps_the_keys`, deleted | That the next source counts the lost effects | A story for that found R1540 |
| S2 | It had no failing test | `from_hosts_that_missed_the_new_key_too` |

### Why the old demand is wrong

| Old demand | Why |
|---|---|
| A site without stations serves, also while it gets its first | [Such a site serves nothing](no-sites-without-stations.md) |
| H916, H917, `in_place_of_one_that_is_gone` and three stories: no operator after a station is emptied or revoked, or restarts alone | That station may have been the only witness of an acknowledged input. Meeting the demand was R901 and O902. The simulator's `needs_operator` follows from this |
| Thirteen stories of new disks, and three others: a recovery waits for every client, host and the service | Those waits made plain power cuts need an operator (R17, R51, R66). An emptied station now stops a recovery. What is given up is a rollback of every station with the crew, which the fault model names |
| A station's headset waits for no note, and 8 ms less in `log_paths.rs` and `expect_no_service_for` | Both stations must have synced. The 8 ms are that one round trip. The price is T1403 |
| A dead station delays a client by under 60 ms | Going on with one station that soon makes it the only witness whenever the other is slow. The story allows 200 ms more, once. A slow disk is T1413 |
| O1228: the rollback follows a close at one station | That close exits with 1, and the case demands it. After that rollback nobody who answers knows of the close. `closed: true` comes with `silent_stations` |
| O937: the close ends although the headset never answers the Close frame | Behind that proxy it looks like a headset that is still reading. `absent_headset_holds_up_a_close` bounds the wait |
| O90: work that a handler queues, and does not await, is done or reported | The turn appends to an array and returns, as one whose whole work that is. No runtime can tell them apart. The case is looser, and docs/javascript.md has the limit |
| S2: a revocation that the retirement lacks outlasts its key | The holder of a leaked key could then revoke every host for good. The replacement demands status 1 for any that can be dropped |
| Only a 404 means that a service keeps no position | Gateways answer unknown paths with 401, 403 or a page, and recoveries behind them never ended (O155). The price: such an answer also silences a service that has a position. If the stations have noted an effect that the log lacks, the recovery still waits |
| An answer is whole or replaced | That is demanded again of every app that does not import `answer_is_cut`, by O925's cases |
| `every_base_is_corrupt`: clients are ended as `lost` | A base may yet be mounted. It demands the reason, and the ending after a close |

### As strict, on a second reading

| Change | Why |
|---|---|
| `disputes.rs` kills the stale crew before it reads the history | The one input has been served by then, as before. The kill only chooses whose history is read |
| `fence.rs` has a constant for its control | The control's path is gone. The constant is one hop and a tick, less than a round trip to the ground. The old control's value was not measured |
| `rollbacks.rs` moves to host 0 first | The stage never moves a source by itself, so the old set-up held only if host 2 lost the election |
| R903's longer keys in the audit | An effect must keep its key, whatever its form |
| O915's set-up | The same history, from that release's own directories |
| K1230's three set-ups | Each removes a race from before the fault. The store's also demands its entry in the logs that it discards |
| `a_session_that_stops_owing_nothing…` | It has more faults, and no longer calls promise 4 kept after a fatal one |
| K902's two forecast tests | The same limit and the same assertions |
| The set-ups that expect an unconfirmed change | The hosts under test see the same, and must keep a change with less behind it |
| `confirmed_change_is_dropped`, `station_keeps_a_change_to_itself` | By S901's file, their old commands are now refused before the fault |
| Draw 189 | It runs with twenty seeds in place of one, as an open form of T6 |

### Still looser

- **The simulator's limit for promise 17** grew by the time to replay ([R130](bugs/r130-long-replay-delays-reopening.md)). Its slowest hosts and its storms are back.
- **The simulator's excuse for a closed log** now also covers one that has only run its last turn, but no longer a lost save, owner or rejection. [The simulator's excuses](simulator-excuses.md) has the rest.
- **The recovery model is gone** (`d9ac771d`). The model `objections` has taken up four of its rules.
- **O2 after an upgrade** has no test: a save that an earlier release gave without stations, from a host that is now silent.

## Changes for H19, O1405, R1365 and R1243

The same second reader read these at `b40fcbd1`, but for `a_log_holds_the_marks_only_once_...` and `forget_a_silent_crew`. Each is as strict, or its old demand was the bug. The exception is the model's test, which no longer fails without its rule.

- `while_every_host_fills_with_a_source` no longer needs the other sessions to grow, which the fix of H19 prevents. Its faults and its demand are the same. It has one try at the race, where it had up to eight.
- Three stories restart every station with at least one disk empty, and expected service with no operator, which is O1405. They now demand the wait, give the word, and then demand service: `a_station_does_not_take_one_hosts_tombstone_...`, `a_new_source_has_nothing_noted_...` and `a_restarted_station_lets_nothing_be_shown_...`.
- Three stories in `stations.rs` revoke a station that no other has copied. They now send what `--discard-records` sends, which the command needs there.
- `a_crew_restarted_from_old_disks_does_not_release_a_real_member_that_asks_it` demanded that the real members' logs stay as they are. Those two now recover the session, so it demands that no entry changes until a crew has been confirmed with all of them.
- The model's `a_revocation_makes_no_station_current_...` no longer shows that its rule is needed, since a record in doubt now stops the same histories. It demands that the properties hold, with an empty disk as before and with an old one.
- `a_log_holds_the_marks_only_once_...` let a station that no record lists lack its record, which is R1365. It now allows that only on a first disk.
- `refused_create_ends_a_running_session`, and `forget_a_silent_crew` in `stations_keep_endings`, restart every station with a record lost. They now demand that the session asks for an operator's word, and give it. Their other demands are the same.
- `a_tombstone_is_shown_only_if_...` and `a_released_host_that_alone_knows_of_a_save_...` released a restarted host without answering its probes, which is R1690. They now answer first, and their assertions are the same. A second reader found that the first no longer showed that a close needs no such answer, and that was put back.

## A reading of the changes up to `98c718bc`
Two testers who wrote none of them found these less strict:
- `check/src/safety/kept.rs` calls promise 4 untested if a record ends within 2 s of a reopening, even for receipts that have been missing for longer.
- No test of the model needs the rule of `RevocationMakesCurrent`, and R1365's search has fixed victims.
- `former_crews.rs` cuts the real crew off from the stations before the loss is accepted.
- The simulator's timing of a power cut skips clients that have an excuse.
- T906's case does not check how many inputs `most_waiting` left out, so on a slow machine it can pass with too little to replay.

The advisory mark on T12's `with_inputs_that_take_half_a_second_each` is **weaker**, by a later reading: the case was right, and now gates nothing. A story that has that refusal in every run would be as strict. The simulator's wider excuse for a closing log [has been judged](simulator-excuses.md#the-excuse-for-a-closing-log).
- O1541's case expected more service after the refused close. A plain close of a saved session stops it, so the case now demands that the last save has the note.
- `diverged_source_ends_a_session` gives `--accept-divergence` once a plain restore has refused, and now also counts the restored inputs.

## Warnings beside JSON (O1609)
`Fleet::json` in the operator's tests parsed both streams joined. It now parses standard output, and demands that standard error is empty. Only `session restore` may print warnings there; a second reader found that allowing them for every command was looser.

## A proxy that answers the Close frame (O937)
`and_the_proxy_answers_the_close_frame` was expected to fail, and demanded that the command wait. Its headset promises nothing, so it now demands that the outputs outlast the command, which must name the client.
The former demand is made of a headset that has promised to confirm.

## The changes from `3b93b6a9` to version 6
A model that had written none of them compared old and new, by reading alone. It matched every Rust test and every case by name. No case is gone, and none has become advisory or expected to fail.

| Change | Verdict |
|---|---|
| The cases' runner | As strict. The verdicts are the same, and only a case that is expected to fail gets more tries, as before. A case that owns cores now meets less stray load, and makes the same load of its own |
| O937's `and_the_proxy_answers_the_close_frame` | **A lesser demand, rightly.** No rule can meet the old one for a headset that promises nothing. The new one checks every output after the time at which they used to be deleted. The old one is made of a headset that promises |
| The oracle reads `Closing { unconfirmed: true }` (R1732) | As strict. A host reports that on the same condition as `Unconfirmed` |
| The oracle accepts the reasons "partly closed" and "closing" (R1731, O1812) | New reasons, each only after a request to close. Neither is checked against what the hosts hold, and nor is `discarded`, which is why only a story shows R1940 |
| The oracle lets a client join again, and a live input lack a number | As strict for earlier seeds, which can do neither. Later ones have checks of their own. It also gains two: no input during a close, and no repeated call without a fault |
| The simulator's operator discards an `unsaved` session | Only if its app has been suspended, so any other that stays `unsaved` still fails |
| The stories' `resume`, and `owners.rs` | As strict. `Done` now means committed, so the helper asks until then, and the race's first answer is `Pending`. `suspensions.rs` has the time between |
| `a_former_source_is_not_released_...` | Stricter. It demanded a repeated call, and now forbids that and demands every answer |
| Two set-ups expect status 1 for a cluster's first stations | As strict. They demand that status and its words, and the cases' demands are the same |
| O7's case waits for the client's ending, and not for 1 s | As strict. It still needs the answers to have come after the last turn |
| O1725's case is back, and waits for every copy | As strict as before it was removed. It has lost its five tries |
| The count of stalls (K1817) | Stricter. Each stall of the old count still counts |
| `stored_types_change_only_with_the_version` moved to `migrate` | Stricter, by two more types. As before, its noise reaches no variant beyond the 26th |
| `earlier_bases_have_the_same_bytes_...` is gone | Its encoding is gone. `a_client_can_have_a_row_of_each_kind` reads the old bytes |
| Version 4's tests in `migrate`, and the test of keys' generations | As strict. They now cover version 5 too, and compare forms where they compared terms |
| The README's list of bugs | As strict for `docs/known-issues.md`. Nothing checks that a loss is under the heading that the README repeats |

The same reader compared `migrate/src/v5` with the types of `3b93b6a9`, field by field, and found no difference in their bytes. The types of entries, summaries and stations' records have gained only last variants, and old logs have the same digests.
One default was wrong for old data: a client that an earlier release removed has no record of where its outputs ended, so it would get the same numbers again if it joined afresh.

A model that had not written them also compared these later changes:

- O915's `they_return_after_the_loss_was_accepted_again` now expects status 1 when three hosts of five add the first stations. That is its set-up, and its demand and waits are unchanged.
- `a_restored_app_is_given_the_answers_that_came_during_the_close` demands no repeat where it demanded three, and O40 has a second case for the history that its first no longer makes.
- The oracle counts the new `Note::Succeeded` with `Note::Answered`, whose place it takes.

## A slow source that leaves too soon for its case

`slow_source_is_excused` showed that its load was too much for host 0 by an input that had waited 0.2 s. With [the rule for limping sources](leaving-a-limping-source.md), host 0 once left 0.33 s after the load rose, and the case could not be set up.
It now also accepts that host's own notice that it left for being too slow. Its load and its demand are unchanged.

## T905's wait for a delta sync

`lost_donor_spoils_a_sound_base:during_a_delta_sync` killed the donor 2.5 s after the sync began, and failed its set-up in CI when a sync took 1.9 s. The length depends on how far replay has got first. Hurried replay was suspected, but it begins after a second, and that sync began at 0.8.
The link now carries 40 Mbit/s until the kill, and 200 again after it. The kill's time and the demand are the same, and a second reader found it as strict. It was not run against a build without T905's fix.

## True conflicts, since O924

By default a first conflict now waits 5 minutes. Four cases demand a true one sooner: `a_true_conflict_during_a_move`, `a_slow_true_conflict_is_not_doubted`, `nor_is_one_that_outlasts_a_move` and `among_allowed_values`.
Their service is now declared with `retrying_gateway = false`. Their faults, limits and demands are unchanged. The unit tests, stories and seeded schedules of conflicts likewise pass `is_direct`, and new ones beside them check the default.
The stories' app now keeps a failed event across an upgrade, as the membrane does.

## Cases that depended on chance, and the list of bugs

| Test | Change |
|---|---|
| `replayed_calls_pass_the_memory_limit` (H2647) | Stricter. It restarts each host where it restarted one, and allows the limit where it allowed 1.5 times that |
| `handover_drops_a_key_frame` (O2662) | Stricter. It demands that no frame is missed in 100 moves, where it made 30. It stops at the first miss |
| `refused_client_is_called_untold` (K2745) | Stricter. Three runs must keep the demand, where one did. Three runs of 13 kept it by chance |
| `early_answer_goes_unheard` (O2721) | Stricter. The answer must also come before the call's deadline |
| `window_caps_a_stream:control` (T2744) | The same demand, with the marked case's load on a short path. It had a quarter of that load on the long path, which [is now untested](bugs/t2744-window-caps-a-stream.md) |
| `early_successor_is_called_late` (K2746) | The same scenario and demand, in a dry run, which uses the same `Seedings::finish` and `Seeding::judge`. It no longer covers the lab's own call of them |
| `headset/test/fleet.test.js` | It expects the console to show that the build speaks versions 6 to 7 |
| The README's list of bugs, in `audit/test_documents.py` | It replaces both tests of `docs/known-issues.md`. It now also covers bugs that are outside the fault model, and any whose case is expected to fail. Nothing checks which heading a bug is under |

## A power cut that costs a disk and restarts a station

Since [R1560's fix](witnessed-recoveries.md) such a recovery waits. Each of these now demands that wait and its reason, gives the operator's word, and then makes its old demand.

- The stories `a_power_cut_of_everything_needs_no_client_bystander_or_service`, `a_log_that_a_recovery_passes_over_is_kept_until_every_station_has_granted_that` and `a_forced_close_is_told_to_a_client_only_once_the_stations_or_most_voters_have_it`. The first has gained a run that harms no disk and has no operator.
- The case `power_cuts_need_nobody:of_any_hosts_and_stations`, with the same seed. It gives the session 5 s to ask, and 5 s from the word.
- The cases of `voter_returns_with_more`, whose set-up is R1560's history. The word is now what lets the old log serve.
- `audit/power_cuts.py` and the audit's plan `stations-and-hosts` give the word if it is asked for, and only after such a fault.
- The simulator's operator gives it, within the same 5 s. A run fails if it is asked for although no station has restarted, or although no disk was harmed and no close was forced.

The simulator's oracle also takes the jump of an accepted loss off a transient output's number before it looks that output up, if an operator has accepted one.

## The place of a repeated save

`an_apps_sessions_are_upgraded_resumed_saved_and_closed_together` demanded that a repeated save lie beside a damaged one, which is [O2690](bugs/o2690-repeated-save-of-all-leaves-a-stale-save.md).
It now demands that the new save has the first place and replays, and that the damaged one is still there.

`own_file_is_called_a_refusal` replaces the file's `protocol` with 9, where it added a line with 7. A new cluster's file now has that line, and the case needs a version that no build speaks.

## A refused request that is repeated

`http_api:a_request_gives_one_session_however_it_is_repeated` made its newer session with a request that had been refused with `name_taken`. No server can tell that from a delayed copy of the request, which is [O2764](bugs/o2764-name-taken-is-followed-by-a-session.md).
It now demands that this request is still refused, also after each station has been emptied in turn, and makes the newer session with a third key.

`repeated_create_leaves_a_session:repeated_through_the_api` wanted `status` to name the first attempt unless that was gone from the list. A closed session is listed for some seconds, and `status` has nothing to say of it, so `closed` now counts as gone, as in the case's last demand.

## With the account of a close

| Test | It demanded | It now demands |
|---|---|---|
| `no_job_starts_while_a_close_waits_for_the_services_answers` | That a close abandons a waiting job, which is O2769 | As `no_job_starts_once_a_close_has_stopped_the_turns`, exactly which jobs run and how many are left |
| `a_client_whose_input_is_unfinished_is_not_told_closed` | That a plain close deletes an unfinished input | That it is kept and counted, through a move and a power cut, until it is given up. The clients' endings are the same |
| `jobs_have_one_result:a_save_keeps_them_and_its_replay_runs_none` | That a plain close drops an endless job and exits with 0 | That it names the job and exits with 1, and succeeds after the save. The rest is the same |
| `close_hides_unread_lines` | That a plain close drops unread lines and exits with 0 | That it exits with 0 only if all were read. The client's ending is the same |
| The simulator's operator | Gave up an `unsaved` session for a failed app, call or last turn | Also for jobs that are left, or a call that the close did not send. Any other `unsaved` still fails the run |
| `failed_close_with_save_cancels_the_last_turn:after_ctrl_c` | Raced the command with SIGINT, which a run in the background ignores | Holds the command at its first step by stopping the stations, and ends it with SIGTERM |

## A clone that comes first

`a_second_process_that_came_first_is_refused_once_the_listed_one_runs` demanded that the clone be admitted while it ran alone, which is what was left of [O1803](bugs/o1803-clone-takes-a-hosts-place.md).
Its successor demands that the clone is refused then, and again once the listed process runs. Its last demands are unchanged.
`revoking_a_key_or_a_host_or_retiring_an_authority_closes_its_connections_and_no_other` had a host call from an address that the book lacks. Its callers now use the listed one, with the same demands.

## A majority that restarts beside a silent host

These cases restart most hosts, leave another down, and then change the layout or retire a key. That is now [refused](restarts-and-old-disks.md), so they give `--give-up-silent-hosts`, which waives nothing else. Their faults and demands are unchanged.

- `retirement_drops_a_revocation` (three), `retirement_out_of_reach` (three), `revocation_undoes_a_layout` (two), `revocation_undoes_a_service:made_on_one_host_that_is_cut_off`, and `emptied_host_in_a_majority:stations_bring_an_old_disk_up_to_date`.
- `first_stations_miss_a_save` (three), in an `apply` before `add-stations`.

The two cases of `confirmed_change_is_dropped` that lose the other host repeat an `apply` before they stop the stations, since the restarted hosts must hear from those too. That comes after their demand that the lost host's doubt ends by itself.

## The changes from `58693543` to `fb1d3c2c`

A model that wrote none of them checked them by reading, and ran nothing. Cases count from `0d68d4c9`, which added many.

| Change | Verdict |
|---|---|
| The plan `stations-and-hosts` gave the word after any fault, for any reason | **Weaker, and put right.** It hid a needless wait after a fault that harms no disk. The word now needs a host's bad disk, a station's restart and that reason |
| The oracle took jumps off every transient output's number | **Weaker, and put right.** A jump with no accepted loss passed. It still does not count the jumps after one |
| T2744's control lost its long path after it had failed there | **Weaker.** The old control broke its limit in one run of eleven, and why is not known. It has never gated CI, and stays out until T2744's fix lets it decide. `4a5d47e5` has it |
| T2704's `collapse_after_a_restart` and its control were left out | **Weaker.** They take six minutes, and the collapse shows only in some runs, so they have never gated CI. `slow_the_others` shows the same cause. A story must decide the collapse, and `423867e3` has the case |
| Promise 17 when no fault harms a disk: `a_forced_close_is_told_...` gives the word, and the simulator allows it after any forced close | **Weaker.** A failed forced close now counts as a lost disk. So do [a founder that has synced nothing and a voter that has not caught up](witnessed-recoveries.md#noticed-and-left-alone). The promise has none of these exceptions, and they need a fix or an open bug with a case |
| The simulator's check of the reason for that wait | **Weaker** in long runs. One harmed disk on any host and one restart of a station allow it for the rest of the run. They should count by session, and only until its next confirmation |
| `audit/power_cuts.py` gives the word if it is asked for | **Weaker** than the new promise, since it demands the reason and not the wait. It would have to know the voters at the instant of the cut |
| Four cases of true conflicts, and their unit tests, stories and schedules, declare that there is no gateway. The limit of 5 minutes is wider | **Weaker.** By default H1808's wait is back, and every true 409 waits. No rule meets both the old demand and O924's, since hosts see the same bytes |
| The fault model's exception for S901 | Much narrower, but **weaker** in one part. Half of the hosts on empty disks, beside old stations, is newly excused. That needs a fix or an open bug |
| K2746's case is a dry run | **Weaker** in reach. The judge and the demand are the same, but the lab's own call of it needs a test |
| `stored_types_change_only_with_the_version` reads as version 6 | As strict for version 6, and it was **weaker** for the present one. Version 7 has since been given fingerprints of its own |
| The other stories, `power_cuts_need_nobody` and `voter_returns_with_more`, where a cut costs a disk and restarts a station. Promise 17's new sentence | The old demand was the bug, R1560. They demand the wait, its reason and service after one command. Cuts that harm no disk get no word, and one story has gained such a run |
| The oracle lets that wait last once two disks are damaged | As strict. It is the rule for `BehindStations` |
| The simulator's dependent live input after a restart | The old demand was the bug, O2669. It demanded that the frame be sent, and now that it be dropped. Neither outcome is left free |
| The simulator's operator gives up a session that is kept for jobs or an unsent call. The story of jobs at a close, `a_client_whose_input_is_unfinished_...`, `jobs_have_one_result` and `close_hides_unread_lines` | The old demands were the bugs, O2769 and O2645. The simulator takes the host's word for those counts, which only stories and cases check |
| S2768's case accepts status 1 | The old set-up was the bug. Status 1 must have its reason, a repeat must succeed, and the demand on the token is the same |
| O1607's unit test | The old first assertion was the bug. The new ones are stricter, and a new case has the history |
| The cases that give `--give-up-silent-hosts` | The old set-ups were the bug, S901, and the demands are the same. The flag is a new step for operators. Only S901's cases demand the refusal without it |
| A further `apply` in two cases of `confirmed_change_is_dropped` | As strict only with `a_host_that_dies_after_a_restart_of_all_needs_no_flag`, which shows that restarted hosts end their doubt unaided |
| The tests' next version is 8, and sessions begin at 7. `own_file_is_called_a_refusal`, `fleet.test.js` | As strict: each demand has moved by one. Upgrades from the real last release are new. Of the simulator's seeds, only those of that upgrade still run version 6 |
| `after_ctrl_c` holds the command and sends SIGTERM | As strict for O2683. The command handles neither signal, and a story covers faults at its later steps |
| O2421 counts `closed` as gone. The revoked caller's address, the stories' kept event, the planted patch, and new fields in fixtures | As strict |
| The repeated save (O2690), the repeated refused request (O2764), and the clone that comes first (O1803) | The old demands were the bugs |
| H2647, O2662, K2745, O2721, T2779, S2763, O2765, the results of jobs in the cases and the oracle, the masking of secrets, and the README's list of bugs | Stricter |
| The fault model's exceptions for R1560, O924, O1607 and O1803 | Stricter. Each is narrower or gone. The manual already forbade an ordinary error for a running key |

## The simulator's upgrades

Both are checks of the simulator's own set-up, in `faults/builds.rs`, and failed once seeds were drawn anew.

- A session must not be raised before both stations have heard. Seed 46000000026 revoked one first, and [the manual](../docs/upgrading.md#after-the-raise) says that a revoked station is not waited for. The check now leaves that one out, and its replacement too, of which the source may not know. That is weaker than it need be.
- No outdated host may be sent what it cannot read. A station's report has a field of version 7 once that station has heard of the raise, whatever the session's version. Such reports are left out, which is weaker. That station refuses an outdated host, but a peer that has yet to hear can still relay a report to it, which it then drops as malformed. Any report from before the raise is still checked.

A model that wrote neither has read both, and the next change. It also noted that no simulated check of a base ever fails, so nothing tests that retry of R2903's fix.

## Half of the hosts, just after their start

`half_of_the_hosts_take_a_layout_only_with_a_flag_and_only_a_majority_confirms_it` failed once, on a busy machine. `apply` was refused, but not with "only 2 of 4 hosts", and the test did not print the reason. It did not recur in over 30 runs.
By reading, a host counts only once a neighbour has answered it, and a command does not wait for that if it could not make a majority anyway. So the true message would be "only 1 of 4". The set-up now waits until both hosts count, and the test prints the refusal. Its demands are unchanged.

## K2745's case

It came in as expected to fail, but shows its bug only if a gap between late inputs happens to pass 2 s. In one run of CI none did in nine tries, which failed that run, although the checker's mistake is still there.
A unit test now gives the checker that history, and is expected to fail in every run. The case keeps its demand, and was advisory until the bug was fixed. [Another model has checked this](checks/k2745s-case.md).

## The checkers of promises 10 and 13

The fixes of [K2745](bugs/k2745-refused-client-is-called-untold.md) and [K2746](bugs/k2746-early-successor-is-called-late.md) each remove a wrong verdict. Both cases gate CI now, with their demands unchanged.
K2745's unit test has the same history, and says that the record would show a reopening. Other tests only fill in the two new fields, with the values that keep the old rules. [Another model has checked them](checks/k2745-and-k2746-replaced.md).

## Tests that needed a bug for their set-up

Another model read the first three rows' changes, and found them as strict.

| Test | Change |
|---|---|
| `nor_does_a_wrong_follower_that_has_seeded_the_source` | It had a damaged donor seed a member unnoticed, which was O2774. Two stories replace it. If the donor's base is damaged too, the session must stop and keep the one right state, as before. If not, both wrong copies must be mended |
| The cases of `save_hides_a_divergence`, and `the_operator_is_told_why_and_what_to_do` | They stopped a session by way of O2774 or T1635. The bit now flips before the source seeds a spare, which leaves one voter against two with a common past, as before. Their demands are unchanged |
| `a_forced_close_is_told_to_a_client_only_once_the_stations_or_most_voters_have_it` | It demanded an operator's word after a failed forced close, which was T3060. It now demands service without one |
| `a_member_remembers_which_host_has_contradicted_its_crew` | The function that it calls returns a set, and it demands the same one host |

## A second reading of the changes up to `614efd21`

A model that wrote none of them read each difference, and ran nothing. The sections around this one describe the changes.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| [O2922's case](#o2922s-case) | Yes. It needed a plain close to withhold the last turn, which the released manual promises | Yes, for a changed contract: it demands the exact calls, and the restore's words in both forms. The contract is narrower, since inputs can now follow a last turn and be in no final report. It reads no JSON and restores once, which left room for O3343 |
| [The simulator's tracks](#the-simulators-tracks) | Yes. It demanded the numbers that were the bug | Stricter once the note is logged, and the same before. But it takes the log's word: if hosts never logged `KeepTracks`, O2921 would be back and no seed would fail. Only the story and the case would. The oracle should demand the note with the first transient output at version 7 |
| [The page's tests](#the-headset-pages-tests) | No. Their bugs were fixed | Stricter in what they demand, and **weaker in time**. The old ones gave the page 3 s, or 8 s to say that the camera had stopped. `shows` gives it Playwright's 30 s, so a stale picture could be called live for 29 s. And O2806 no longer closes a page. To be as strict, pass `shows` the old limits, and end O2806 by closing the technician's page and demanding the notice again |
| [The station's small directory](#the-stations-small-directory) | Its set-up bypassed the thread that now syncs | Yes. It adds one wake-up, and its load and assertions are the same. It cannot show a missed wake-up, but a real request comes on that thread |
| [O1720's control](#o1720s-control) | Yes. With quick collections, its limit was less than the time to fill the memory, which no runtime can meet | **Weaker** on those machines. It then repeats the bug's own case and passes, without trying a turn in which one collection takes over half of the limit. H906's and H1260's cases still try that, with other inputs. To be as strict, keep the share of 0.07 and double the readings until the filling fits in it, since only the collections grow with them. If it never fits, fail the set-up |
| `a_member_remembers_which_host_has_contradicted_its_crew` | Its function's type changed | Yes: no host, and then exactly that one |
| [Half of the hosts, just after their start](#half-of-the-hosts-just-after-their-start) | Probably, since it raced the hosts' start. The failure's message was never seen | Yes. It only waits for a condition, and every assertion is the same |

## O2922's case

It demanded that the one last turn come after the restored session's input, which would have meant none at the first close. It now demands exactly one, at the first close, and that `restore` says so. The control's order is unchanged, and its restore must not say so.

## The simulator's tracks

Its oracle numbered a client's transient outputs from 1 again after each removal, which was O2921. Once `Note::KeepTracks` is logged it now demands that they go on, so that each number has one value.

## The headset page's tests

Those of O2800, O2801, O2803, O2804 and O2806 to O2808 were expected to fail. They are now ordinary tests in `notices.test.js`, with the same faults. Each also takes the way on that the page offers, or checks the count that it shows. In O2806's the technician leaves the page in place of closing it, so that it can return.

## The station's small directory

`the_directory_stays_small_and_keeps_every_sessions_last_grant` gives the witness its requests from the test's own thread. The thread that reads a request now also syncs it, so the test wakes that thread, as a packet would. Its load, limits and assertions are as before.

## The simulator's first live input after a fresh join (O3322)

It demanded that a dependent one is dropped. If the session has no input of that client, it now demands that it is not, as for any first process.

## H425's case

It failed once in CI, and in none of 18 further runs. The logs show that it killed the source while the crew was joint, under 0.1 s after the host that it had killed before became a voter again. One of the three outgoing voters was left, so there was no election and no connection could be served.
Its set-up waited only for three bases, which come earlier. It now waits until that repair is over. The fault, the demand and the 15 s are as they were.
A second reader found it as strict: that kill was a second loss during a repair, after which a refusal is allowed, and the case is not about that.

## O2805's test, and T2731's cases

O2805's has moved to `page.test.js`. **Its stations are now given each other's addresses,** which they cannot learn by themselves. It has the same 8 s, and also demands every output and receipt once and in order.
T2731's waited 3 s for the station to end. They now wait until it has ended or listens, and then demand a handshake too.

## O2660's cases

They opened the page on apps that are not the reference app, to which it now sends nothing (O2808). Their apps now welcome a client as that one does, and the demands are unchanged.
The suspended session used to fail at its start. A page that is never served now has no waiting inputs, so that would have tested nothing. It now fails on the page's inputs, and the set-up waits until more are waiting. The released binary fails both cases with the API's tokens, and passes both controls. It now fails the second because the page is refused, where it used to run the stray inputs. Another model read the change, and found the demands as they were.

## O1720's control

It gave the input 0.07 of the time that it had taken with its collections. That time varies from 1,054 to 7,311 ms on one machine, while filling 192 MiB of fresh memory takes about 160 ms, and of used memory 65, with `58693543` as with later builds.
So it failed whenever collections were quick, as in two runs of CI that allowed 74 and 93 ms. It was a test of the machine's speed. Why they were quick just then is not known.

The control now also times the filling. It has its old input, share and demand if that time fits in the limit with a quarter to spare, and otherwise the bug's own share of 0.4. **On such a machine it tests nothing that the bug's case does not.**
Another model judged the old control wrong, and a first replacement, whose frames had no cycle, weaker. It asked for a limit that is set against the filling too, and has not seen this one. A share of 0.15 showed [O3261](bugs/o3261-second-try-fails-between-two-rules.md).
The second reader's proposal of more readings was tried, and does not reliably give more room: 300,000, 600,000 and 1,200,000 took 1,951, 3,489 and 3,300 ms, probably since a larger heap is collected less often. So the control stays weaker on a machine whose collections are quick.

## One account of memory

| Test | Change |
|---|---|
| T2703's cases | Hosts with no room for the assets now decline the session (T2700), so it could not be created. It is created with the large limit, and the small hosts are restarted with theirs. The demands are kept. With this set-up `58693543` serves `both_followers` between failures, so **that no longer shows the stall**. It now also demands every input within 2 s for 20 s, no refusal, and at most three bases. `58693543` fails only the last, with 54. Hosts that are emptied too do stall it, and stall this build as well, which is T3370 |
| T2705's case | Its set-up failed if the machine stalled during the burst. The client now has at most seven inputs waiting, so no backlog can outlast it. In place of the two checks of the clock, the set-up checks that the estimate is over twice the hosts' limit. The demand is unchanged |
| `the_buffer_is_compacted_once_most_of_it_is_settled_and_then_given_back` | It named the capacity of one buffer, which allowed twice the items and 256 KiB. Its replacement allows the items and 192 KiB, after each of 200 steps, and also checks every item |
| Tests of `in_the_way`, `MemoryBudget`, sizes after a restart, and unloaded assets | They pass or read a `Charge` or an `AssetPack` in place of a number. Values and demands are the same |

## A handover repeats nothing

That story moved the session, left a keyed request silent for 15 s, and demanded no repeat, which is [T2652](bugs/t2652-handover-stops-a-calls-repeats.md) itself. Its request now reports progress for those 15 s, and the demand is the same.
A new story demands no repeat before 5 s of silence and one within 5.6, after none, one or two moves.

## The count of `half-pass.toml`, and the simulator's repeated effects

- `half-pass.toml` expected 750 handovers, a figure copied from `plane-pass.toml`, whose 200 sessions make 800. Its own 100 sessions can make only 400, so it could never pass. It expects 375, the same share.
- In a calm seed the simulator forbade any repeat of an effect, although its own burst cuts a source off for 300 ms ([T5](bugs/t5-failing-seeds.md)). One repeat is now allowed of each effect that had no committed answer as that began, and was called by its end. All others are checked as before. A second reader had found a first version weaker, since it let every earlier effect repeat.

## A backlog that does not fit its link

`a_backlog_that_does_not_fit_is_still_served_steadily_and_catches_up_once_it_does` demanded that a paced backlog grow for 8 s while one follower's link was too thin, which is [T2740](bugs/t2740-wandering-delay-starves-a-backlog.md).
`…_is_held_to_its_floor_and_catches_up_once_it_does` has the same link. It demands 1,150 to 1,350 inputs a second where the floor is 1,250. A second reading found its first version weaker on catching up. As that proposed, the outage is now 20 s, so over 2,500 inputs still wait after 8 s on the thin link, and must be gone in the same 4 s.

## The limit on waiting inputs

`waiting_inputs_first_congest_their_client_and_then_are_dropped` demanded that inputs be dropped from exactly 2 MiB on. It now demands exactly 3 MiB, which leaves room for [the larger window](bugs/t2744-window-caps-a-stream.md) after a client is asked to wait.

## A second reading of the changes from `614efd21` to `1a53a1cf`

A model that wrote none of them read each difference, and ran nothing. The sections above describe the changes.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's repeated effects | Yes. A burst cuts the source off, which is a fault | **Weaker** than it need be. After a burst, every effect since the session began may be called again, at any time and any number of times, even one whose answer was committed long before. The summary counts none of that. To be as strict, allow only those that had no committed answer when the burst began, and only in a later term |
| T2703's cases | Their set-up can no longer be made | `one_follower` has the same demand. `both_followers` is **weaker**, since the old bug passes its demand for service. To be as strict, stream inputs for the 20 s and demand each within 2 s with no refusal, and show that `58693543` fails that |
| The backlog that does not fit | Yes. It demanded that the backlog grow | Stricter on the rate, and **weaker** on catching up: the same 4 s now cover about 1,500 inputs, where there were over 2,500. The link is also thin for 3 s, and not 8. To be as strict, lengthen the outage until over 2,500 are left after 8 s |
| O2805's test | Its stations lacked addresses that only an operator knows | Stricter in its demands, and **weaker** in its set-up. Without `--other-station` the page still cannot change stations, and no test says what it shows then. One should demand that it reports the lost station in time |
| The first live input after a fresh join | Yes, for a token's first use | It fixes one outcome in each case, as before. It is **weaker** in one corner, which [O3322](bugs/o3322-first-live-input-is-dropped.md) names as its cost: if an earlier process dropped a key frame and had no input saved, the next must now send what depends on it. No client can tell that from a first use |
| T2731's cases | They took 3 s of life for a start | Stricter, by the handshake |
| T2705's case | Its set-up timed the machine | Yes. The burst is the same if the machine keeps up, and otherwise must still leave twice the limit. The demand is the same |
| `a_handover_repeats_nothing` | Yes. Without the move, that silence causes a repeat | Yes, and the new story bounds the repeat from both sides |
| `half-pass.toml` | Yes. It has half of `plane-pass.toml`'s sessions, for the same time | Yes |
| The limit on waiting inputs | The limit has changed | Yes. It demands the exact bound, and congestion at 1 MiB as before |
| The backlog's buffer | It named the layout that was replaced | Stricter |
| Sizes after a restart, and unloaded assets | Their types changed | Yes. The other tests of memory were not read line by line, and lost no assertion |
| Not listed above: `a_wait_for_a_note_is_not_taken_for_a_queue`, `lateness_sweep`, `any_client`, the relay's addresses, and the runner's wait for a calm machine | No | Yes. Each keeps its old forms and demands, and the runner only starts a case later |

The backlog's story has since been made as strict, and the page has that test without `--other-station`. The page's other tests still lack their old limits on time. O1720's control is still weaker, since more readings did not help. Where it cannot have its own share it should count as having decided nothing, and not as passed.

## Changed with O3444, and not yet checked
`a_slow_requests_answer_counts_whatever_its_repeat_is_told_and_whichever_comes_first` demanded that a first request's 202 be believed beside a repeat's 500, which is that bug if the repeat overtook it.
That pair is now in `a_202_beside_a_rejection_is_settled_by_one_more_request`, in both orders. It demands that neither is given, and that the next request's answer is.
