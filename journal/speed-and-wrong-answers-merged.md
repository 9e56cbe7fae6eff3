# Merging the work on speed with the last wrong answers

**The first full run of CI on the merged work, at `b21491ba`, failed one seed and five cases.** Each branch had passed the seeds by itself.

| Failure | Cause | Outcome |
|---|---|---|
| Seed 30000000065 | An old bug, which two merges together drew for the first time | [T3260](bugs/t3260-displaced-process-takes-a-release.md), fixed |
| O2660's four cases | The page now sends nothing to an app that is not its own, and the cases used such apps | [Their apps welcome the page](replaced-tests.md#o2660s-cases) |
| O1720's control | We blamed compilers on its cores, wrongly: it failed again in the second run, with none | [It timed the machine, and was replaced](replaced-tests.md#o1720s-control) |

## Fixed seeds are a weak gate
Any change of timing draws every seed again. Five were seen to fail on some branch, and three of those then passed with no fix. Seeds 1522 and 52048 became O3200 and T3201.
Seed 274 failed under two unrelated changes. One was taken back and the other narrowed, so **the fixed set passes partly because we kept the changes under which it does.** By its trace, 274 is what is left of T1635. Nobody has confirmed that.
A sweep of many fresh seeds on the merged commit would give the true rate, and has not been run.

## Thin link-time optimisation
It gained nothing in two pairs of `cost.toml` for 15 s on a quiet machine. Hosts took 46.0 and 41.2 µs an input without it, and 45.7 and 44.8 with it. The build took 247 s in place of 181.

## Measuring beside compilers
An idle scheduling class does not make a compiler yield to a process in another terminal session, because Linux first shares the cores between sessions. The build's whole session needs `19` in `/proc/self/autogroup`.
The entries' figures "on a busy machine" from before that was found are mostly the compilers' noise, apart from counts.

## Noticed, and left alone
- The rules of R2901 and T3060 are not in the model. The check of seeded copies and R2902 were modelled after their code, and not before.
- After O2922, a restored app takes inputs although it has had its last turn, and an upgrade then gives it another.
- The simulator never meets a staggered change of crew, since it has too few sessions.
- Hosts cost 2 to 5% more in the plane pass than at `58693543`. It is not traced.
- The manual has grown by about 450 words, and six files of Rust have over 600 lines.
