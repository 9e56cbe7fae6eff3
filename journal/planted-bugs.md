# Can the checks fail?

The real system passed its first fault runs without one safety violation. That is what a correct system looks
like, and also what a blind checker looks like. Forged records show that each checker can read; they do not
show that a real bug would leave anything to read.

## How

Each bug is a patch in `planted/`. `planted/run` applies one at a time to a scratch clone and runs the checks
that the patch names, after a control with no patch. Switches behind a cargo feature would build faster and
never go stale, but would leave wrong code in the files that most need to read as right. A stale patch at least
fails loudly.

## What caught what

The control passed everything. The machine was very busy, which no check here depends on. Stories are out of 30,
and `smoke.toml` is two small sessions on six real processes for 12 s. A dash means not run.

| Bug | Stories that fail | Simulator, 400 seeds | 5,000 seeds | `statite run scenarios/smoke.toml` |
|---|---|---|---|---|
| `acknowledge-before-sync` | 3, with `nothing_is_acknowledged_until_a_second_disk_has_it` | 154: acknowledged means kept | – | – |
| `emit-after-fence` | 4, with `the_old_source_is_silent_from_the_fence_on` | 179: one emitter | – | One emitter, at the first handover: "hosts 4 and 2 both emitted in term 2" |
| `vote-from-wiped-disk` | 2, with `a_wiped_host_does_not_vote` | **None** | 20: mostly progress, also divergence and honest refusal | – |
| `drop-memory-effect` | The membrane's `replay_repeats_every_result_and_touches_no_binding` | – (it runs no WebAssembly) | – | No divergence, at 0.3 s; later, refusals without a fault |
| `lease-never-ends` | 2, with `a_source_that_was_frozen_emits_nothing_on_waking` | **None** | 18: one emitter | – |
| `fence-before-sync` | 2, with `a_fence_waits_for_the_successors_disk` | 73: an assertion in Raft | – | – |
| `nothing-is-a-vote` | `knowing_nothing_is_no_vote_for_an_old_log` | **None** | **None** | – |
| `recover-without-witnesses` | `a_sink_that_saw_more_than_was_recovered_ends_the_session` | 10: honest refusal | – | – |
| `swap-two-inputs` | 4 | 235: acknowledged means kept | – | No divergence, at 0.8 s |

Five more, in relaying, crossing, upgrading and restoring, passed every test until [each was given one](bugs/k6-uncaught-faults.md).

## What it taught

- **The guess was that the simulator catches whatever a story does.** It does not. The 400 seeds of `cargo test`
  miss three of eight, and the stories miss none. Two of the three show in about one seed in 250, so a change to
  elections or leases needs a sweep, and not just the tests.
- **`nothing-is-a-vote` survives 5,000 seeds.** The likely reason is that it is a second line of defence: a
  recovery from too few disks must still be vouched for by the clients, and one that saw more ends the session.
  Only its story holds that rule in place.
- **`recover-without-witnesses` does not fail the story about a client that saw more**, only the one about the
  sink. A client's numbers are checked again when it is admitted.
- **The reference run shares the membrane with the hosts.** With `drop-memory-effect` it was the reference that
  went wrong first, since it too replays. The two disagreed and the run failed, but a bug that spoiled recording
  and replay alike would be left to the membrane's own tests.
- `swap-two-inputs` is there because every copy agrees with it. No digest between hosts can see it; only a check
  from outside does.
