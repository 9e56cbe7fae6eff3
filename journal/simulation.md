# Simulation

## The problem

A fault test on real processes takes a minute, meets a few dozen faults, and never runs the same way
twice. The bugs that lose data need three or four events within a few milliseconds of each other. The
model check (`fence.md`) reaches those, but it checks the rules and not the code, and knows nothing of
bases, learners, clients or time.

So `statite sim` runs the production `Node`, `Client` and `Machine`, and the real placement, for five
to nine hosts in one thread. Only the clock, network, disk, courier, app and sink are virtual. A seed
takes some 40 ms and covers about 12 simulated seconds.

    statite sim --seed 7 --trace          # one run, told line by line
    statite sim --count 100000            # many, with a tally of what they met

## Decisions

**The oracle checks packets as they leave, against the sender's own log.** The alternative was to
record what clients receive and use `statite-check`, as the lab does. But a client sees an early
acknowledgement only if the disks then fail too. The oracle sees every sync, so it fails the run at the
first acknowledgement of an entry that fewer than two disks have held, with no fault at all. It replays
released entries on a copy that never moves, and compares every output and effect with that copy's.

**Four kinds of weather, because what may be demanded differs.**

| Weather | Share | Faults | Demanded beyond safety |
|---|---|---|---|
| Calm | 10% | Handovers and operator's moves | No refusal, and no input waits 2 s, if two hosts are always in range |
| Single | 30% | One at a time | The same; and the crew is whole again before the next, or while a dead host stays away |
| Storm | 40% | 2 to 14, overlapping, one damaged disk at most | Nothing lost. After healing: service, a whole crew, and no former member keeping data |
| Disaster | 20% | Any number of damaged disks | Service as in a storm, or a refusal. Never older state for a client or sink that saw newer |

In all four, a waiting client hears an acknowledgement or a refusal every two seconds.
An incident lifts the limit on service only [for the clients that it concerns, while it lasts](../docs/promises.md#service).
At first a shared token lifted it for good. That hid two processes that outbid each other for ever, neither being served
(seed 9151922, `of_two_processes_that_take_over_at_once_one_gives_way`).

**Each seed uses only a few kinds of fault, and odd settings.** A kind that is one in twenty in every
run rarely meets itself. And with a 300-byte log cache, or a base after every kilobyte, paths that a real
host takes once an hour are taken every second. Half the faults lie in wait for a `Notice` (seeding,
joint crew, fence, takeover, sealing, refounding), and can kill its sender before its next action.

Half of the seeds also have [incidents](simulating-incidents.md): what clients, the app and the operator do.

## What it found

Seeds name the code and the simulator of the time; the same numbers give other runs now.

| How often | What went wrong | Fix |
|---|---|---|
| 521 of 10,000 | A removed member that had itself applied its removal was never released, and its host could not be invited again | `>=` for `>` |
| 54 of 10,000 | **Abort.** The member being swapped out won an election and committed its own removal. `raft` leaves it leading, and then unwraps its missing progress | It steps down, and stands last in the first place |
| 1 of 10,000 | Two standbys granted each other's pre-votes and split the vote twice running: 1.7 s without a leader | Of two crossing pre-votes with equal logs, the lower identity wins |
| 1 of 10,000 | **Session lost with its data intact.** Lost voters were replaced by hosts that had only the log, three times, until no voter had a base. A recovery asks nobody else | No swap may leave the voters fewer than two bases |
| 2 of 10,000 | A batch was 256 events however long they took. With 7 ms turns a backlog blocked fences and welcomes for 1.7 s at a time, and every joiner timed out | Orders are sized to about 5 ms |
| 4 of 40,000 | Effects' answers waited behind the inputs of an overloaded app | They go first |
| 1 of 5,000 | The successor died a second before the source set, and the only other host in range was told to drop its copy | A setting source without a hot standby has everyone in range make one |
| 1 of 10,000 | A source working off a backlog measured every host against that rate, and passed them all over as too slow for 20 s | A shrinking queue is not overload (`source/load.rs`) |
| 4 of 2,380 disasters | **Wrong answer.** After a recovery from old disks, an output or effect of the lost tail arrived *after* its receiver had vouched for the log | The client shuts out earlier terms before its word counts, and asking the sink raises its term |
| 2 of 5,909 disasters | **Wrong answer.** The same, from outputs that were waiting behind a hole in the client | They are dropped |
| 4 of 108,759 | One client's backlog starved another for over 2 s, with no refusal | Clients take turns (`queue.rs`) |
| 1 of 7,564 disasters | **Session lost with its data intact.** A recovery restarts the logs that lag, and an empty log did not count. Power failed just then, and the next recovery found no majority | It counts |
| 2 of 108,759 | A successor with a slow disk had the whole log synced, but waited for other writes until the source timed out | It waits for the log only |
| 5 of 108,759 | The source died just after a fence, with no member in range, and its replacement waited to settle before inviting anyone | A source out of range does not wait. Placement now also leaves the successor a standby |
| 1 of 56,743 | A recovered source stepped just past a witness's term, into one that the lost history had used | It leaps, as a recovery does |
| Found on real hosts | **Wrong ledger.** A thread pool let two of a copy's reports swap, and nothing checked their order | The pool is fixed, and such a copy is discarded. Without that, 2 of 1,500 seeds now fail with the same symptom |

The fence, the leases and ordinary elections never broke a safety check. Most of what is in bold
concerns recovery.

### What we got wrong

**Uniform faults did not find the wrong answers.** In the first 108,759 seeds exactly one recovery lost a
tail that nobody had seen, since clients see nearly everything within milliseconds. The tally's zero
on that line was the clue. We added one compound fault (back up every disk, delay all that is emitted,
put the disks back), and it failed within 2,400 disasters. It is the bug that BookKeeper had in its
issue 2614, a recovery read that does not also fence, and the model missed it because its clients see
everything at once.

**The simulator missed two bugs that real processes found.** One is the swapped reports: it assumed
what the host was meant to guarantee. The other was that a client that restarts with fewer outputs than it
had reported got none until the next term. Ours always restarted from the last output. Now some confirm lazily.

**Three liveness checks demanded the impossible, and were replaced.** A review found each of our first
replacements looser than it had to be, so they were tightened again. No safety check was loosened.

- Storms have hosts at a fifth of normal speed, which at the heaviest load get two seconds of work per
  second. After healing, one is now sped up if no capable host is in range, and only then.
- A client that was away for 30 s had to have its whole backlog acknowledged in 2 s. It is now also
  allowed the time that those turns take, and must hear something every 2 s meanwhile.
- The 20 s allowed after healing did not cover running the backlog of a 45 s outage. That work is now
  added, for that session's clients only. Repair still has 20 s.

## The runs

The machine was busy throughout: 100 to 400 seeds a second on 16 threads, with overflow checks on.

| Code | Seeds | Failed |
|---|---|---|
| After the first eight fixes, without the compound fault | 0 to 108,758 | 12: the starved client, the slow successor and the missing standby above, and one more refusal after a single fault, which we did not explain and have not seen again |
| Before the term's leap | 0 to 56,742 | 1 |
| With every fix but the last, and the checks as they are now | 0 to 102,505 | **0** |

That last run covered 350 simulated hours. Where two hosts were in range and faults came singly, the
longest that any input waited was 1.86 s. Its last 87,417 seeds had 449,373 faults (93,050 of them at a
phase they had waited for), 314,989 handovers, 213,747 elections, 716,307 changes of crew and 66,643
recoveries, of which 1,677 went on without a tail that had been emitted but that no witness had received.

## The checks can fail

Bugs were planted in `crates/protocol` one at a time, and never committed.

| Planted bug | Seeds of 400 that fail | Caught by |
|---|---|---|
| Acknowledge entries before they are synced | 149 | Acknowledged means kept |
| Fence before the source's log is synced | 4 | Acknowledged means kept |
| Send a packet again after the fence | 94 | One emitter |
| Emit after the lease has run out | 2 | One emitter |
| Drop a recorded byte from the tape | 247 | No divergence |
| Keep a copy that ran entries since overwritten | 10 | No divergence |
| Ignore the witnesses after a recovery | 9 | Honest refusal |
| Recover from any log, not the most advanced | 12 | Progress |
| Vote from a wiped disk | 1 | Progress only; the model finds the lost entry |

Eight more passed those 400 seeds (182 for the tombstones), and we ran no more. Four are rules of recovery:
a majority of logs, tombstones, the outgoing half, and a unanimous founding. Three are rules of the lease,
which the election timeout usually makes redundant: the winner's wait, the wait that a fence passes on, and
the echoed stamp. The model check finds all seven at once, which is the reason to have both. The eighth,
releasing a former member early, has a story in `crates/protocol/tests`.

## 100,000 handovers

`cargo run --release -p statite-sim --example endurance`: one session, eight hosts, real placement under
a sky forty times too fast, one election in all. The heap is the whole process's, mostly the oracle's
memory of the last 2,000 entries. Each row is the mean of the 10,000 handovers before it.

| Handovers | Heap, bytes | All disks, bytes | Link bytes each | Events each |
|---|---|---|---|---|
| 11,001 | 1,744,844 | 5,487 | 48,158 | 1,895 |
| 31,001 | 1,744,902 | 5,495 | 49,938 | 1,899 |
| 51,001 | 1,745,974 | 5,515 | 50,972 | 1,896 |
| 101,001 | 1,746,077 | 5,490 | 51,080 | 1,897 |

Link bytes rise 6% and then stop. We put that down to terms, indices and clock stamps taking another
byte each in the variable-length encoding.

## What it does not cover

The store's and the courier's own code, QUIC, Wasmtime and threads: the lab covers those. A process
frozen between deciding to send and sending. Malformed messages, which are the fuzzers' job. Links have
delay but no capacity. And when every base has rotted, or every disk is empty, clients are told that the
session is unreachable rather than lost, which the simulator accepts: no host can know more.

One race stayed open for long. If disks were put back to before an *earlier* recovery, a client that knew of
that one counted as having shut out the old terms when it had not. It is [R8](bugs/r8-recovery-behind-an-earlier-one.md).

## A later sweep

After gathered appends, the fence in a lull and a stricter timer in the client, three seeds failed in 150,000. None gave a wrong answer, and each refused a session
that could have been served.

| Seed | What happened | Fix |
|---|---|---|
| 24,995 | The client's new timer demanded a new input within 1.8 s, of a source that was steadily working off half a minute of backlog | Steady progress counts too |
| 39,889 | A source that was replaying from the start told its followers its own turn rate. The only host in range was judged too slow by that, and passed over for 20 s | No verdict while the source is catching up, and none stands once it has set |
| 92,586 | A source that had set dismissed a learner in range, for a host that had just come back empty | It keeps every learner in range |

The first was new. The other two were old, and 100,000 seeds had missed them. With all three fixed, `statite sim --count 150000` has no failure (`ff997a7`).

## A sweep that was too short

`7c2230f` had passed 40,000 seeds. A later sweep of 110,000 failed ten, and `7c2230f` itself fails four of the 30,000 after its own.

| Seeds | What happened | Remedy |
|---|---|---|
| 82 and most others | Outputs that were held up for a second counted as service when they came, so a refusal came after more than 2 s | They count from when their inputs were acknowledged (`0203dc1`) |
| 22,562 | Two members would both set too soon, and cost the same. The one with 78 ms left was kept, and the one with 4 s let go. The source was then killed | The later one is preferred (`04c4915`) |
| 36,894 | A braked client's confirmation waited up to 300 ms to be sent and logged | Neither waits under a brake (`0203dc1`) |
| 36,894 again | The simulated application then confirmed nothing for 1.6 s, and the session rightly waited | **The check was changed** (`e0b0e5f`): such time is not held against the session |

## Seeds that became stories

A seed stops meeting its bug as soon as the protocol or the simulator draws one number differently. So each old failure is now scripted. Every test below was run with its fix undone, and failed.

| Seed or finding | Test |
|---|---|
| 22,562 | `of_two_members_that_both_set_too_soon_the_one_that_sets_later_stays` |
| 24,995 | `a_client_whose_backlog_is_being_served_is_not_refused` |
| 36,894 | `a_confirmation_that_ends_back_pressure_is_sent_and_logged_at_once` |
| 39,889 | `no_host_is_judged_by_the_rate_at_which_the_source_replays`, `a_slow_host_serves_when_no_other_is_in_range` |
| 52,048 | `a_copy_that_never_reaches_the_end_of_the_log_is_passed_over_even_during_a_backlog` |
| 92,586 | `a_source_that_has_set_keeps_every_learner_in_range` |
| 7044513, 7090894, 7098431, 7133179, 7469738 | See [swapping-in-a-learner.md](swapping-in-a-learner.md) |
| A removed member was never released | `members_are_swapped_jointly_without_waiting_for_replay` |
| Crossing pre-votes | `of_two_crossing_pre_votes_with_equal_logs_the_lower_identitys_wins` |
| Batches of long turns | `a_backlog_of_long_turns_does_not_hold_up_a_change_of_crew` |
| A shrinking queue taken for overload | `a_queue_that_shrinks_gets_no_host_passed_over` |
| Outputs of a lost tail, late or behind a hole | `a_client_that_has_heard_of_a_recovery_delivers_nothing_more_from_before_it` |
| One client starved another | `clients_take_turns_and_other_events_go_first` |
| A source out of range waited to settle | `a_new_source_that_is_out_of_range_invites_a_host_in_range_at_once` |
| A recovered source stepped into a used term | `a_leader_steps_down_far_beyond_any_term_that_is_not_behind_its_own` |
| Swapped reports | `a_copy_whose_reports_overtake_each_other_is_discarded` |

The three rules of the lease that no seed noticed are in [mutation.md](mutation.md).
