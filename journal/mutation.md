# Mutation testing

`cargo xtask mutants` changes the protocol's safety code in one place at a time, and fails unless the protocol's own tests catch 95% of the changes that compile. Every survivor
that could break a safety promise gets a test, and the others are explained here.

    cargo install --locked cargo-mutants
    cargo xtask mutants -j 8                    # all of the safety code
    cargo xtask mutants member/lease.rs         # some files
    cargo xtask mutants --again                 # the last run's survivors, after adding tests

It is not part of `.ci/run`: 700 mutants take a quarter of an hour with eight jobs on a busy machine.

## The problem

Five rules of the lease could be removed together, and the stories and 10,000 simulator seeds still passed. The model check covers those rules, but shares no code with the product. We did not know
what else was unguarded.

## The lease

An election begins after 400 ms of silence and a lease lasts 350 ms, so the timeout normally does the lease's work. The stories in `tests/stories/lease.rs` first let one member reach a later term
unknown to the source, with one old pre-vote still on its way. That member then wins 21 ms after the source is cut off. Each rule was removed alone, and its story failed.

| Rule | Story |
|---|---|
| A vote carries what is left of the voter's promise | `a_winner_waits_out_the_promise_that_came_with_a_vote` |
| Casting a fence is a promise to the successor | `a_source_that_has_fenced_holds_up_any_leader_after_its_successor` |
| A fence passes on its sender's wait | `a_fence_passes_on_its_senders_wait_for_an_earlier_lease` |
| The successor's first lease runs from its own stamp in the fence | `a_fence_gives_a_lease_that_runs_from_before_it_was_sent` |
| The crew does not change during the wait | `a_winner_does_not_change_the_crew_while_an_earlier_lease_may_run` |

## Consensus, lease, fence and recovery

These are `crew.rs`, `member/{consensus,lease,fence,log,translate}.rs` and `node/{inquest,admission,remnant,offers,mod}.rs`.

| Tests | Viable mutants | Caught |
|---|---|---|
| The stories that there were | 643 | 361 (56%) |
| With the lease's stories, and unit tests in `member/tests` and `node/tests` | 672 | 661 (98%), two of them by hanging |

The code grew between the two runs. Three of the last eleven were real gaps, and each now has a test that fails with that mutant: an answer from the service in an earlier term, the base that a restored session starts from, and
whether a survivor's copy is really used again. These eight are left.

| Survivor | Why it does no harm |
|---|---|
| `hears_leader`: `2 * HEARTBEAT_TICKS` becomes `2 + HEARTBEAT_TICKS` | Both are 4 |
| `has_right_of_way`: `me < rival` becomes `<=` | A message from a member to itself is dropped before this |
| `stand`: the message loses `msg_type` | `MsgHup` is the default |
| `cast_fence` and `take_fence`: the message loses `to` (two mutants) | Raft does not read `to` in a message that it is given |
| `take_fence`: the vote loses `term` | Raft takes a message without a term as being of its own, which is the term that was left out |
| `Log::term`: `index < start` becomes `<=` | The index at the start has a term, and never reaches this arm |
| `Offers::make`: `len < MAX_OFFERS` becomes `<=` | The bound on memory becomes 16,385 offers in place of 16,384 |

A later run covered `member/damage.rs` and the gaps that recoveries leave in `crew.rs`, and caught 30 of 32. One survivor now has a test. The other, `>=` for `>` in `Damage::note`, only notes
the same position again.

Most of the first run's survivors were of three kinds. Checks of messages that no correct host sends were never given one. Limits and timeouts were never met exactly. And a rule was hidden by
another that usually acts first, as the lease is. None of the new tests found a bug in the code.

## The ledger and emitting

These are `ledger/`, `backlog.rs`, `machine.rs` and `source/{service,connections,gate,confirmation,testimony,effects}.rs`.

| Tests | Viable mutants | Caught |
|---|---|---|
| The stories of failures, closes, disputes, tokens, bursts and absence, and the ledger against a naive model | 646 | 571 (88%) |
| With `source/tests.rs` and the stories of batches | 664 | 655 (99%), two of them by hanging |

Under load a build took 5 to 56 s for each mutant, so these figures are not from `cargo xtask mutants`. The mutants that `cargo mutants --list` names were compiled into one binary, and chosen by an environment variable.
Those in constants and in functions that return `impl Trait` cannot be, so they were built one at a time, and the first row leaves them out. After the first run, only survivors and changed code were tried again.

The first run's survivors included real gaps: serving a claim before it is committed, answering a hello from before a recovery, logging an answer that was not awaited, and telling one process of another's inputs.
Each now has a test. These nine are left.

| Survivor | Why it does no harm |
|---|---|
| `Machine::run` and `replay`: the arithmetic in `steps.reserve` (four mutants) | It only sizes an allocation |
| `Clients::confirm`: `was_slowest` is true more often (two mutants) | It only spares a search for the slowest client, which then finds nothing to discard |
| `enforce_limits`: `weight > CLIENT_LIMIT` becomes `>=` | At exactly that total no client is over its limit, so the loop returns at once |
| `Service::backlog`: each of two `>` becomes `>=` | They compare measured rates in floating point, and only advise where a session runs |

Writing the stories found four bugs, and the mutants none. Each of these stories failed before its fix.

| Bug | Story |
|---|---|
| A source that had rebuilt its copy served a client whose removal was not committed yet, from a ledger that may lack its last inputs | `a_source_that_rebuilds_its_copy_does_not_run_a_removed_clients_inputs_again` |
| A process that opened a token afresh could confirm a recovered log, if that log held no input of the earlier holder | `after_a_headset_is_replaced_a_recovery_says_whom_it_waits_for_and_an_operator_can_end_the_wait` |
| A barred client was told that inputs were saved which the recovered log lacks | `a_client_that_is_barred_for_having_seen_more_is_told_how_much_is_left` |
| A close called a failed input saved, and never said that it had failed | `a_client_hears_of_its_failed_input_before_it_hears_of_the_close` |

## Once more, on the finished code

`cargo xtask mutants` over all of the safety code at `3bcd52d`, in two batches, caught **1,404 of 1,417** viable mutants (99%), four of them by hanging.
Eight survivors are among those explained above. The other five were real gaps, and now have tests: four in `Confirmation::is_disputed`, which decides whether a recovered session may give
its state to a restored copy, and the check that a report is from the present copy. The code for owners of restored copies (`owner.rs`, `node/owner.rs`) and the driver joined the list after this run.

## Recovery again, restoring, upgrading and the driver

This run, at `71c65ca0`, is **unfinished**. [mutation-survivors.txt](mutation-survivors.txt) names every mutant that is left of it.

- Recovery: `census`, `known_disks`, `kept_records`, `lineage`, `log_end`, `member/former_logs`, `source/confirmation` and
  `node/{recovery,recovered_replica,holdings,contradictions,tombstone_repair,release,callers}`.
- Restoring and the rest: `restore`, `owner`, `driver/`, `ledger/upgrades`, `member/{relay,bundles}`, `node/{owner,saves}` and
  `source/{ancestors,rivals,seal,upgrade,crossing,log_paths}`.

| Code | Mutants | Caught | Caught by new tests | Survive | Not given every test | Not run |
|---|---|---|---|---|---|---|
| Recovery, census, tombstones | 615 | 465 | 103 | 15 | 23 | 9 |
| Other lines changed since `0a8102b` | 383 | 221 | 15 | 21 | 118 | 8 |
| Restoring, upgrading, crossing, relaying, the driver | 396 | 248 | 13 | 30 | 105 | 0 |
| Deleted statements, in all three | 290 | 167 | 22 | 21 | 80 | 0 |

The machine was overloaded, so again the mutants that `cargo mutants --list` names were compiled into one binary, and `cargo xtask mutants` was not used. Mutants that delete one statement were added.
Each was given the unit tests and stories that reach its function, likeliest first, for 3 to 6 s of processor time. So one that was not given every test may well be caught by a slower story; those of
crossing are slow. One story of 20 s was left out, and so were the simulator and the cases, which test much of this code. The survivors were then tried against the new tests, if their lines had not changed.

None of the new tests found a bug.

### The survivors that could break a promise

Of those 430, about 210 that bear on safety were written into one binary again, by hand, since their lines had moved. **189 were seen to fail a test**, most of them a new one, and have left the list. They cover whether a census contradicts a crew, seals,
what a restored session keeps, rejections that sessions share, the end of a history that was given up, upgrades, and the driver's bases, disks and copies. Again no test found a bug. These four are harmless:

| Survivor | Why it does no harm |
|---|---|
| `Stored::may_replace` loses its first arm | A tombstone has no end, so the last arm is true for it too |
| `swap`: `bases + …` becomes `bases * …` | It only allows fewer swaps |
| `AncestorInquiry::poll`: `&&` becomes `\|\|` | It only asks for a term that is not needed |
| `Upgrader::request` keeps a request that has lapsed | The next poll drops it |

Most of the other 237 are in placement, directives, the paths of logs and streams, and were not tried again. Of those that were, these still have no test and may matter: the three in `Recovery::crew_of_own_log`,
two in `swap`, `<=` in `Crew::is_contradicted_by`, one guard of `Source::end_other_histories`, and `Driver::stored_bundles` with `Preparation::pending`.

## How it runs

| Way | Cost | |
|---|---|---|
| `cargo mutants --jobs 8 --copy-target` | 22 mutants took 5 minutes | The copies lose their files' times, so each job compiled every dependency again |
| Everything unoptimised | 4 s to build, 12 s for the stories | |
| The usual profile | 8 s to build, 1.2 s for the stories | |
| One lasting copy for each job. Unit tests first, unoptimised, and the stories only for their survivors | 733 mutants took 15 minutes, and 41 needed the stories | Chosen |

The simulator is left out. Its 800 seeds take 20 s on four threads for each mutant, and they passed without the lease's rules. `cargo mutants` does not apply its filter by name to mutants
that delete a struct's field, so `--only` and `--again` repeat those too. Nor does it delete single statements, which is why the lease's rules were removed by hand.
