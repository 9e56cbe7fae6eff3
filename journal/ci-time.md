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

## Cases own the cores that they declare

At `3b93b6a9` there were 1,410 cases, and chance failures had cost three landings. Declared cores only limited how many cases ran. Nothing kept a neighbour off a timed case's core,
and a failure came with no record of what the machine had been doing.

Now half of the cores are a pool, and the others go to cases that declare whole cores. Such a case can use the pool as well. A thread that computes for 50 ms at a time, on three cores beside six busy sessions:

| The others may use | Its median share of a core | Its worst |
|---|---|---|
| All three cores, as before | 0.52 | 0.33 |
| Two of them | 1.00 | 0.99 |

| Option | Why not |
|---|---|
| Confine each case to exactly what it declares | Declarations are means. A JavaScript case declares 2 and needs 22 s of processor time to compile, which it spreads over all idle cores. The lab stops polling below 16 visible cores, and hosts report the cores that they see. So cases would be more starved than before, and would test other code |
| Let a case use every core that no other owns | Each start would have to move all running threads, racing their forks and undoing the pins that the lab and four cases set. A pool that only grows needs no thread moved |
| Control groups, with a weight or a set of cores for each case | They need root or a delegated group. Not tried |
| Run all owners first, and then all that share | Owners would have no pool to burst into |

JavaScript cases that declare nothing count as 2 cores, but share: that figure is their cost, and they are not judged on time. The pool has two small cases for each core, as the whole machine had when only small cases were left.
A case's own cores are the last in its mask, which is where the lab's polling threads and the cases that pin hosts look. `repair_takes_too_long` and `dense_on_two_cores` pinned elsewhere, and now pin there.

### The order, simulated

The real scheduler was run in virtual time for 32 cores, without the brake for a busy pool. In the second column each case takes 50 to 100% of its declared time, or 15 to 50% if it is online.

| | Declared times | Guessed times |
|---|---|---|
| Before, with the advisory cases among the rest | 1,563 s | 1,032 s |
| Deciding cases, then advisory ones, with owners ordered by seconds × cores | 1,398 + 301 s | 918 + 208 s |
| By seconds | 1,414 + 300 s | 924 + 209 s |
| By seconds × cores² | 1,387 + 391 s | 908 + 260 s |
| Widest first | 1,394 + 471 s | 910 + 317 s |

Owners may overtake each other, which fills the gaps. The advisory cases' turn is as long as the longest of them, with most cores idle. So the reference app's tests, which are not timed and had the machine to themselves, now run beside it.

### Building first

QuickJS with each of four sets of grants, SQLite's shell, the solver and the shims in `files/` are built during the build: 130 s of processor time, which two cases of SQLite and the first JavaScript cases used to spend beside timed ones.
A registry that fails now fails the step `prepare`. Shims that a case writes itself take a moment and stay there. So does the Rust app of O945, whose build is its demand and fetches nothing.

### Measuring

A case counts its own processor time just before it ends, since the kernel adds nothing to a parent's count for processes that die with their namespace. Stolen time is from `/proc/stat`.
Stalls are seen by a sleeping thread on each core, since a hypervisor stops one core at a time.

The table of measured costs that lost above is now kept, as `audit/cases/times.tsv`. A command refreshes it, and a case without a row uses what it declares, so a rename costs nothing.

### The first full run

It was of a fresh clone on 32 cores, with 1,481 deciding cases. One failed, because a fix had outdated its set-up. None failed by chance, though the hypervisor withheld up to 12% of the time. The longest stall was 90 ms.

| Step | Ends at |
|---|---|
| Build, lints and `prepare` | 176 s |
| `cargo test`, and beside it the examples and the browser | 680 s |
| Deciding cases | 1,702 s |
| Advisory cases, on a machine that was no longer quiet | 1,938 s |

That is 32 minutes, where the aim was to stay within the 30 that it took with 1,410 cases. The verdict is known after 28. I had expected the reference app's tests to hide a minute or two of the advisory cases, and they take 8 s.

I had guessed 918 s for the deciding cases, and they took 1,022. The simulation left out the brake, and the brake is what limits the pool: it was 70 to 85% busy, while owned cores were idle for 40 to 80% of the time.
Owners booked 11,600 core-seconds and used 6,600. That is the price of owning. The others used 10,100 of the 12,000 that they booked, and a JavaScript case takes 2.7 cores, not 2.

The simulation was run again with each case's measured time and use, and with the brake. It assumes that three tenths of an owner's work lands in the pool, and that nothing is stolen.

| Order | A case in the pool counts for | Deciding cases take | The pool is overfull for |
|---|---|---|---|
| Declared | What it declares | 916 s | 47 s |
| Measured | What it declares | 930 s | 18 s |
| **Measured** | **The more of what it declares and what it used** | **941 s** | **0 s** |
| Measured | 1.4 times what it used, and 0.25 at least | 939 s | 0 s |
| Measured | 1.25 times what it used, and 0.25 at least | 922 s | 0 s |

So measurements make the run safer, and no shorter. The last two would run more cases on a core than have ever been tried, to gain 2% at most.

What could shorten it, and was not tried:

- `cargo test` takes 504 s, one test program at a time, and leaves most cores idle. Cases could have the cores that it is kept off. Without that separation they failed by chance beside it.
- Owners that declared many cores only to keep neighbours away, such as the four with 16, could now declare fewer.
- Each host of a JavaScript case compiles QuickJS to machine code, which is 2,900 s of processor time in all.

## `.ci/run quick`

On three cores, and after the build, a change to `station` took 79 s of tests and 54 s of cases. The tests for a change to `protocol` took 339 s there, of which the simulator's seeds were 125. It was not timed on 8.

It runs the tests of the changed packages and of their dependents, every changed case, and 100 s of cases from the areas that the change maps to. `.ci/touched.py` has the map.

- `cargo test --package` chooses other features, and compiles Wasmtime again. So all tests are built as usual, and a Cargo runner leaves out those of other packages. nextest's `rdeps` would do that too, but has the faults listed above.
- Every package is below `statite`, whose tests take minutes. They run only if it has changed itself.
- An area takes many minutes on 8 cores, so the sample takes each file's cheapest case that is no control, and then the next.
- Each run locks a file for each core that it uses: 8 for a quick run, and all for a full one. A run that waits holds none, so a stream of quick runs can keep a full one waiting. `audit/cases/run` by itself takes no lock.

## Cases wait for the hypervisor

Two runs failed in cases that had passed with the same binary, while the hypervisor withheld 12 to 40% of their time and stopped the machine for 0.4 to 3 s. Sampled every 10 s, such spells lasted 30 to 40 s, and came whether 14 or 27 cores were busy.
So the runner now starts no case during one. No verdict changes, and nothing is run again. It does not help a case that is already running, such as H905's, which demands no refusal for 330 s.

The relay's tests drew their addresses from 1,792 blocks, and two once drew the same. They now take them in turn.
