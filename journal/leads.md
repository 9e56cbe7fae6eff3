# Leads

Testers noticed these while reading the fixes that followed `193c9407`. None has been reproduced unless it says so.

## Leads
- With power cuts every 2 s, the third host was seen never to trim its log.
- After a bit flip at the source and a power cut, a session was still `loading` 8 s later, with no documented remedy.
- A planned move with 64 effects or 4 MiB of outputs waiting may pause for a round trip to the ground (`station_outage.rs`).
- A cell may miss a revocation.
- [The unreleased work](unreleased/README.md) found K370, O450, O453, O532, T280, T300, T421 and T552, whose causes may be in today's code too. None has been run against it.
- On a shared link of 128 kbit/s, only four of six outputs of 64 KiB arrived in 120 s, even with one address. Seen once.
- In 3 of 25 runs under load, clients were refused with no known cause: twice on crowded cores, and once 11 s after a power cut.
- `/health` does not show a failing save of left-out entries.

## Tests on overloaded cores
With a load average of over 100 on 32 cores, three tests in `fleet`, two in `labs` and `one_station_of_two` failed, and then passed alone. They were not traced.

`js_client_changes_station:the_first_is_killed` once failed on overloaded cores too, just after H909's fix, and that run was not traced.

## Noticed while fixing, by reading
- `member/consensus/writes.rs` drops a committed change of crew that Raft rejects. Whether that can be reached is not known.

## Since `662efd6b`
- `662efd6b` and later builds both claim protocol 5, and their messages differ. A mixed cluster of the two was seen to stop serving.
- `--original-will-never-run` and `--copy-will-never-run` still skip another site's silent stations.
- `stored_types.rs` did not notice a new last variant of `Note`.
- A restore that was cut short once blocked both `resume` and `restore`. `list` once showed an interrupted creation as `missing`.
- O927's rule for `fd_close` may replay wrongly in a turn that also records `Revision::Descriptors`.
- `LostEffects` may go unlogged if the source dies while it confirms a recovery.
- If the successor dies during a former source's request, a 202 may be believed. A service's second address may never be tried.
- With three stations, nothing was served when only two returned from a power cut.
- `drain_time` is shorter than the five minutes for which a drain can wait for an open call. A drain may ignore sessions that are only in `refused-N`.
- With turns of 900 ms on overloaded cores, five moves of six timed out.
- H906's `with_the_default_turn_time` failed once on two crowded cores, where each collection took about 10 s.
- Not yet tried: a repeat that was answered 429 once held the first request's 201 back for 39 s.
- The model still accepts a loss without a bound, and `Grant::accepts_loss` is now true only in tests.
- On overloaded cores three of the lab's tests failed after both stations began to note, one with a refusal. They were not traced.

## Since `0362d81b`
- `stored_types.rs` does not notice a new variant after about the 26th: `Note::EventGivenUp` left its fingerprint unchanged.
- A refused `resume --drop-event` is repeated until `--wait` is over before the reason is shown.
- A gateway that answers 401, 403 or 302 for a while makes a service that keeps a position pass for one that keeps none. It then cannot object if the crew and every station were put back.
- `session close --json` says `closed: true`, with status 1, while a silent station could still let a rollback undo it.
- `pause_is_too_long:far_handovers_by_default` forces `far_handovers = "plain"`, which is no longer the default.
- `dense_on_two_cores` leaves promise 4 unchecked on a busy machine, and why has not been traced.
- Three cases each have a radio with a thin way up. Their timing differs, so they were not merged.
- The model's `RevocationMakesCurrent` flaw no longer has a test that fails with it.
- Damaged memory that no turn reads spreads by seeding until no right copy is left. A logged hash of the whole state after each seeding would find it.
- A stored base from a donor whose disk hangs still takes the 60 s stall limit (by reading; H1590's kind).
- A stream whose first item is large takes its time on the link for the path's delay (by reading).
- Simulator seed 2058 fails (move to a standby that clients cannot hear) if the first directive is sent 45 ms sooner.
- By reading: a closing log that has run its last turn is confirmed with no operator after both stations were emptied. If it has lost a rejection, that effect could be called again after later ones.
- `harsh_seeds_keep_every_promise_of_safety` ignores failures of progress.
- The lab's checker of promise 11 takes any two faults within 5 s for a cause, however harmless they are.
- journal/simulator-excuses.md lists seeds that were not traced, and rules whose mutants still survive.
- `.ci/run planted` checks only that the patches apply. `planted/run` was not run on the four that were remade.
- A log with `Note::Final` is confirmed with no operator after every station has lost its record. It could lack a later `Note::Rejected`, and call that effect again.
- A source that has not heard of a revocation can have that station record a rejection after another source has made up for it.
- `revoke station` that fails after marking its station leaves the mark. Only finishing it, or deleting the `.leaving` file while the station is stopped, removes that. `status` does not show it.
- The model no longer shows that `Site::follow_list` needs to copy again after a revocation. The rule may be redundant.
- If no entry arrives during a measuring window, `Forecast.behind` is `Duration::MAX`. Logs showed delta syncs that began on that, with no fault.
- `StoredBases::newest` may keep sending a base that a recovery left out.
- After a forced close of a diverged session, a client once heard `unreachable` for 8 to 15 s before `discarded`.
- Clients heard `unreachable` after a host was frozen for 12 s, and under 2% of loss, in one run on crowded cores.
- With a dead, revoked host, `create` took 8 s and `close --force` 6 s.

Testers of the fixes in `e2901d06` saw these, and had no time to repeat them:
- With the source's disk hung, `save` and `upgrade` take 30 s.
- `restore` does not say that the new session starts suspended.
- After stations have lost their records, `resume` says that a running session "was recovered from disks".

## Since `4e55f980`
By reading, unless it says otherwise:
- A save misses an objection that no answering host has heard. Hosts' own saves of left-out entries are not marked as disputed.
- Clients of a session that an objection has stopped hear only `unreachable`.
- A crew whose hosts are all revoked may be said to have no data, although its disks are whole.
- Seen once: after a station has lost its record, an interrupted restore keeps its name until it is closed by force. docs/sessions.md says to repeat it.
- Seen twice, on shared cores: a client was neither served nor refused for 2.4 and 2.9 s.
- Seen: with a dead host, `add-stations --disks-are-current` seems to take about 30 s.
- Revoking a site's first station may be refused while the site has no host in range.
- An input that is overtaken after two collections can still fail. So can one behind answers of nearly 64 KiB, which fill its batch.
- Inputs that are offered during a collection's steps count as a backlog.
- Urgent moves still restart a recovery's wait for a silent service (R1523).
- A refused `--drop-event` advises upgrading a WASI command, which cannot be upgraded.
- The simulator's operator cannot finish a forced close that has left no source.
- The testers of the fixes of R1322, R1523, R1525, O1712 and O1720 had little time, and ran few of their forms. No tester has tried those of O1711, T1714, O1761 and O1762.

## Since `3b93b6a9`
By reading, unless it says otherwise:
- Seen: the simulator's seeds 7700450, 1940103344 and 1940506948 missed limits on service, on builds from before jobs were merged. The first passes on `3b93b6a9`. None was traced.
- The simulator's oracle accepts "closing" and "partly closed" after any matching request to close, without looking at what the hosts hold. It accepts `discarded` in the same way, which is why it missed R1940.
- No model has the rules of the configuration (O1607, S901, S2) or of a close that keeps unconfirmed outputs (O937). Unit tests and cases check them.
- A closed session stops keeping a headset's unconfirmed outputs if the terminal is killed. That headset is then told `discarded`.
- An expired client must ask to join afresh, and the headset page does not.
- In a list of sites that is separated by spaces, `Block 1.25 53.8 1.7` is still misread if the last column is empty.
- A module that was built with an earlier SDK still leaves an import's data in its memory (T1814).
- T1807's fix was tried only with a stand-in for Firefox, and the console's column for jobs was never seen in a browser.
- `member/mod.rs`, `source/pipeline.rs` and `membrane/src/wasm.rs` have over 600 lines each.
- Most of a left-behind crew's tombstones count as proof of a forced close. [O915](bugs/o915-upgrade-ends-a-reopened-session.md) and [O1542](bugs/o1542-emptied-stations-miss-a-set-crew.md) list what their fixes leave.
- An effect that succeeds only after a save was made is called again by a restore, under its key.
- Seen once: a power cut during a restore left a session that had never run.
- A worker's stack is not charged to the memory limit, and nor is a copy's. An absurdly long `deploy --wait` would overflow and panic.

## Since marks travel with the outputs
- Nothing that decides a run checks the limit of 3 ms on the median (T1403).
- `marks_on_the_way.py` first demanded 50 dropped messages, and now 10, since a source tries a silent link only every 300 ms. Its restart case freezes the other station so that messages are held, and no longer checks that any were.
- R2060's change to recoveries has only a seed for a test. It, H918's fix and O2082's have had no second reader.
- O1984's rule is in neither the model nor the simulator. The change to small pages has no test, and did not shorten the farm's tail.
- The planted faults `call-before-note` and `release-on-one-vouch` have not been through `planted/run`. Four stories were seen to catch the second.
- Never run: the Rust SDK's `closing` macro, and JavaScript's `inheritedCall`. Nobody has measured how long a call of 8 MiB stalls other inputs.
- At a close, a call that is queued behind an unknown one is never reported to the app. The session waits as `unsaved`.
- A deleted `configuration` beside an intact `disk-ids` counts as an old disk, and not as an emptied one (S901).
- The lab's site link takes 0.1 ms, which is an assumption.

## Since timeouts are fitted

- One run of that scenario paused for 54 to 76 ms in five planned handovers between the same two hosts, while the relay dropped packets. Two more runs of the seed did not.
- `source-loss.toml` and `limping.toml` [still miss their targets](the-slowest-failovers.md) at the worst input. The rule for limping sources can also hand a backlog back to a faster predecessor, which adds two moves.
- `faults.toml` once refused a session after a single fault, in a run whose three relay threads were late. Two more runs of the seed did not.
- The fixed seeds of `crates/sim/tests/seeds.rs` meet open bugs by chance whenever timing changes. Seed 274 met T1635, and passes only because later changes redrew it. The others that failed led to the fixes of R1522 and T1950.
- Unanswered marks between notes have no model of their own. The station's rule for them is the model's rule for early notes.
- Workers and the cuts that a donor keeps do not count each other's memory, so a host can pass its limit for 10 s.
- `long-haul-bare.toml`'s processor time grew by 22% over 314 handovers, on cores that other work shared. Bytes, memory, disk and files grew by 1% at most.
- With Debian's Rust, `apps/inspection` does not link: `pthread_create` and others are undefined. It does with rustup's target.
- A high price for two members in one plane puts [0.4% of crews in a single plane](losing-a-plane.md).
- Dry runs know neither the `stutter` fault nor `expect.latency_max`.
- `member/mod.rs`, `node/replica.rs`, `io.rs` and `machine.rs` in `protocol` have over 600 lines each.
- Data directories that `1795fee3` wrote are refused with a clear error, since a crew has gained its version within format 6. No release wrote them.
- The plane pass costs hosts 8% more than at `3b93b6a9`, and stations about 40% more.

## Since early notes

- A healthy source that is never idle, and that a client cannot hear, may give `TooSlow` as its move's cause. No rule reads that.
- The bare path of a machine with its own cell syncs 2,000 times a second on the sessions' disk, and takes 0.4 of a core. Its effect on the pause was not measured.
- The HTTP API has run only on small clusters, and surveys the hosts at every request. The stations' rule for its rights has no model.
- The C# client has run only under Mono. Its `pending`, `settled` and joining again after a removal have no test.
- Logs' detours have run only in dry runs and stories. A dead host on a detour would cause repeated stalls of 0.1 to 0.4 s (by reading).
- A headset whose station freezes or is cut off waits 0.6 to 0.9 s.
- Spacing the stations' syncs cut their cost by a quarter, with a doubtful tail, and [was not kept](stages-of-an-input.md).
- On `e5a82f94`, 12,000 fresh seeds from 55,000,000,000 broke no promise of safety. Six missed a limit on service, and were not traced: 55000001065, 55000003281, 55000004190, 55000008169, 55000010729 and 55000011884.
- The farm's stalls for each session-hour rose from 27.5 at `3b93b6a9` to between 47 and 126. That was not traced.
- The last change to the rule for limping sources, `566d873b`, has had only small runs. Its one whole run lost half its cores to the hypervisor.
