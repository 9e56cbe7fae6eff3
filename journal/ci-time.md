# CI's time

## The problem

At `bf8c219`, `.ci/run` took 35 minutes on 32 cores, and stopped at its first failure. The goal is 15, with no check dropped and no failure retried.

The figures below were taken while other work kept the machine's load between 100 and 450. Processor times hold. Wall times are upper bounds,
and the gains are computed from them, one run each, not timed on a quiet machine.

| Part | Processor time | Wall time |
|---|---|---|
| A cold build of the tests | About 2,200 s | 150 s when quiet |
| 588 cases, with QuickJS cached | 8,000 s | 14,000 s if run one at a time |
| `cargo test` | 1,420 s | 470 s, so it uses 3 cores on average. `operator` takes 92 s, `run` 44, `labs` 39, `fleet` 30, `seeds` 28 and the log's tests 28 |

With lints and apps that is some 13,000 s, or 7 minutes of 32 full cores. Hosts that get no core fail their deadlines, so the machine must not be
full, and 10 to 11 minutes is about the least that is safe.

## What each change gains

| Change | Gain by itself |
|---|---|
| A case counts as half a core and 1 GiB, not two and two. The median case uses 0.26 cores and 212 MiB, and nine in ten under 0.84 and 485 | At most 16 ran at once, so the cases took at least 14,000 / 16 = 880 s. Planned for 28 cores they took about 550 s. Memory alone would have stopped at 60 cases |
| `sdk/js/build.sh` keeps modules under a hash of the SDK, the compiler's version and the capabilities, with a lock | 51 builds of 16 to 30 s become one for each set of capabilities: 800 to 1,400 s of processor time, and as much of the cases' wall time. A user's second project gains too |
| The cases use the binary that `cargo test` built | `cargo build --package statite` chose other features of `fnv` and `anyhow`. Cranelift and Wasmtime depend on both, so they were compiled again, which is most of a cold build's wall time. A `cargo check` with those features remains |
| `cargo test`, the apps and the browser run beside the cases | The 470 s of `cargo test`, and the other two's time |
| Installs, Clippy and the lints run beside the build | Their whole time. Clippy has a directory of its own, since Cargo locks one, and there build scripts and macros are not optimised |
| The reference app is tested apart from the examples | None by itself. Its test replaces a committed file that other tests read, which kept all of `test-apps` from running beside them |

## Whole runs

Both were of a fresh clone on 32 cores, with the system's packages already installed, and with two stations in every case.

| Commit | Beside other work | Build | Cases | In all | |
|---|---|---|---|---|---|
| `8cdd5015` | Much, during the build | 278 s | 709 s | 989 s | Eight tests failed, all over stations that had just been added |
| `19da9b58` | Little | 178 s | 659 s | 838 s | Passed |

The estimate had been 11 minutes. The 683 cases are the longest step, and end 190 s after the others.

## Keeping load away from deadlines

- Nothing that is judged on time runs during the build.
- The cases begin on half of the cores, and the examples on three quarters. `cargo test` and the browser may use all. So each finds a quarter that the heavier
  ones stay off, and the cases take it over afterwards. At first the examples shared all their cores with the cases. But with cold caches their tests in
  `standing` need 565 s of processor time and wait at most 120 s for a command, which is too close on the 6 cores that the cases leave idle.
  Confining `cargo test` to its quarter was rejected: with under 16 cores the lab does not reserve cores for polling, and that code would go untested.
- Each step and each case is a session of its own, and Linux's autogroups share the cores between sessions, not threads.
- Cases start 0.2 s apart, since starting hosts is their busiest time. While the cores are over 75% busy, no more run than before this change.
  So declarations that go stale cost time, and do not starve hosts.

The cases were more tolerant than I had guessed: all 559 that decide passed at a load of 120 to 220, and so did `cargo test`. At a load of 370 to 460, with
no idle time at all, tests in `labs`, `operator`, `run` and `standing` failed, and in the browser. Those are the ones that need the free cores.
The seven Rust tests passed with the same binaries at a load of about 110, so the cause was the load and not the commit.

## Options that lost

| Option | Why not |
|---|---|
| nextest | Not measured. It would cut `cargo test` to little over its longest test, 90 s, but the cases take as long as `cargo test` beside it. With a process for each test, `operator/company.rs` would no longer keep quiet fleets apart, and 45 JavaScript tests would each compile QuickJS to machine code. Look again when `test` and `reference` end well after `cases` |
| Starting any waiting case that fits | Tried first. Small cases overtook the large ones, which all ran at the end. Cases now start strictly in order |
| A file of measured costs for each case | One default fits nearly all cases, and another the JavaScript ones. A file would go stale with every rename |
| A cache of QuickJS in the harness alone | Users would have gained nothing |

## Lints

`.ci/lint/older-files.txt` lists the files of `bf8c219`, which are left out, so a shallow clone or a new file needs nothing done. Ruff and mypy check Python,
oxlint and `tsc --checkJs` JavaScript and TypeScript, and clang-tidy C. Each was shown to fail on a planted mistake. oxlint was chosen over ESLint since it
reads TypeScript with no plug-in. `deny.toml` lists the 23 older versions of crates that were already there. It does not check advisories, which need the
network, and would fail a commit that has not changed.

## Noticed and left alone

- On two cores the steps run in turn, and 13,000 s of work take two hours at least.
- `seconds=` is often far above a case's real time, above all in the JavaScript cases, which no longer wait for a compiler. It only orders the run.
- Each JavaScript case still spends some 20 s of processor time, since each of its hosts compiles the module.
- Build scripts and macros are optimised in the tests' build, since `[profile.dev.package."*"]` covers them. Exempting them might shorten it.
- Each case has its own network namespace, so the lab's claim on cores for polling does not keep two cases' labs off the same cores.
- `backlog_hides_the_end:dense_on_two_cores`, which is advisory, ran into its limit of 300 s on the busy machine. It now starts first.
- The browser's test "under orbits" failed in 4 of 13 runs at a load of 100 or more, with `bf8c219`'s binary too. `statite up` says that its 60 hosts are up, and
  `session create` then finds that no host answers. I did not find the cause.

## The transfer tests take turns
Two of them once failed as `Lost` at their start, on a machine that was also compiling. That error is one second without an answer. Alone, those two passed 40 times of 40.
With all 28 started at once on two busy cores, 7 runs of 8 failed, each in other tests, and some of those send no piece at all. So the tests starved each other, and now three run at a time. No limit or assertion changed.
A starved host in a real cluster loses its transfers in the same way, and begins them again. That was left alone.

## A test that raced the cleaner
`neighbours_overwrite_each_others_pooled_files_and_inherit_nothing` failed in 1 to 2% of runs on a busy machine. It closed a store before the cleaner's thread had started, which left `statite.unused` in a directory that it expected to empty.
It now waits for the cleaner's first pass. Its assertions are unchanged.

`no_damage_makes_up_a_history_or_passes_for_a_whole_log` failed in 3 of 8 such runs, while it looked for its own marker in the log. A sector's stamp can split that, so it is now written twice.

## Failures of one run in hundreds

Repeating each quick test alone for a minute or two is cheap, and found what whole runs had not.

- `the_log_moves_on_from_a_segment_whose_first_sector_has_gone_bad` listed a file that the cleaner then took, in 10 runs of 6,000. It then hung, since dropping the store waits for a cleaner that the test holds up. The listing now allows for that, and a failing test lets the cleaner go.
- A test of transfers once found its address in use. Each relay drew its block of addresses at random, so it could get the one whose hosts had not yet closed their sockets. A process now takes the blocks in turn.

## Property tests

They drew new inputs in every run, so an old bug could fail an unrelated change. `.cargo/config.toml` now gives them all one seed. `PROPTEST_RNG_SEED=N cargo test` tries another.
No failing input was on record when they were seeded. One that is found belongs in a test of its own.

## The cases now run alone, and CI takes about 25 minutes
Beside `cargo test`, and with more cases started than there were cores, cases failed by chance. They now run last, and only as many as their declared cores allow.

T906's control still failed once in its set-up. It measures the source's best speed and then loads it to 45% of that. Beside other cases the source found itself too slow after 8 s, and moved the session, as it should.
That case and T905's now declare 16 cores. Their load, timing and demands are unchanged.
