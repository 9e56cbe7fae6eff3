# Leads

Testers noticed these while reading the fixes that followed `193c9407`. None has been reproduced unless it says so.

## Leads
- With power cuts every 2 s, the third host was seen never to trim its log.
- After a bit flip at the source and a power cut, a session was still `loading` 8 s later, with no documented remedy.
- `planted/emit-after-fence` and `copy-runs-before-it-owns` no longer apply.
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

## Cases that failed by chance at `d9812f97`
All three passed in the full run of its parent. Each failed in its set-up, and none has been traced.
- `removed_sites_session_is_never_closed:after_a_forced_apply`: `session save` exited with 1, since no source logged the save.
- `first_source_keeps_a_spoiled_session:control`: 907 of 908 inputs were acknowledged in its time.
- `revocation_on_a_bare_mount_point:after_an_upgrade`: `revoke credential` ran at once after the start, and no station had stored it.
