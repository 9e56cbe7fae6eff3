Fixed. **H1920: while a machine was short of memory, a session could stay `loading`, because rebuilding its copy took 322 MiB more than running it.**

It stalled the set-up of [O1725](o1725-drop-behind-an-import-that-awaits-memory.md)'s case in one full run. A step lacked memory on two hosts and suspended the session, `session show` did not say so in 90 s, and no later try was logged.

## Cause
Each instance maps a stack of 322 MiB. It is only address space, but `RLIMIT_DATA` and strict overcommit count it. A failed step costs its host the copy. If no base has been saved since an upgrade, the rebuild replays
that upgrade, which has two instances, and so two stacks. It failed on every try, and a session's state is read from a copy. The third host had no room for any, since the case had limited it while it had none.

## How it was found
- The first guess, that the import had found memory, did not fit the log. Nor did a repeat of `resume` that ends the new suspension, which would have logged a try.
- The old case and its control each passed 12 of 12 runs, on busy cores. Bases are saved within tens of milliseconds of an upgrade.
- `VmData` moved by 322 MiB whenever a host lost or gained a copy, and in one run a host had none when it was limited.
- Deleting the bases showed nothing, since hosts save them again. Deleting them for good stalled the session for another reason: the log had been trimmed.
- With syncs of bases held up and the third host killed, it stalled as it had in CI, with 276 failures to replay the upgrade.

## Fix
A copy's instances share one stack: the versions in an upgrade, a checkpoint that is restored, and a rehearsal. Only one of them runs at a time. An upgrade on the source took three stacks, and now takes none more.

## Left alone
Each copy still maps its own. One for each thread would be fewer, but what a deep recursion had touched would then outlive its copy.

`audit/cases/run H1920`
