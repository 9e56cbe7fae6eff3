# What a move must carry, and where a fact is already known

## The problem
Eleven wrong answers were left after [one account](one-account.md), [true results](true-results.md) and [one judge of moves](one-judge-of-moves.md). Most had one shape: something ended, and took a fact with it that its successor then guessed.

| What ended | The fact | The guess | Now |
|---|---|---|---|
| A call's sender ([H3042](bugs/h3042-handovers-renew-the-doubt-of-a-conflict.md)) | The doubt's age | It began just now | In `Released` |
| A source ([O2662](bugs/o2662-handover-drops-a-key-frame.md)) | How far each watcher had got | 40 ms back | In the fence |
| A client's account ([O2921](bugs/o2921-removal-reuses-transient-numbers.md)) | Its tracks' numbers | Zero | In the ledger |
| A session ([O2922](bugs/o2922-restore-gives-a-second-last-turn.md)) | It had its last turn | It had not | In the restored base |

The guess stays as the value after a fault, and below version 7. So each new field's default is the old behaviour, and one path serves both.

## Look for the fact before adding a field
Three fixes were first planned with a new field, and needed none.

- [O2940](bugs/o2940-restore-counts-across-an-accepted-loss.md): tombstones have the crew, which has the last accepted loss.
- [T3041](bugs/t3041-far-client-holds-a-session-on-a-bad-host.md): a successor has heard each client's hellos as a follower, so it knows who has been calm.
- O2922: an app without a `closing_time` has no last turn already.

Those three therefore work before the raise. Nothing here was timed.

## Wrong guesses
- That a story shows a bug because it has the bug's shape. O2662's first story passed without the fix. Each bug's story was then run with its fix taken out.
- That only `headset/test` drives the page. O2660's cases do too, on other apps, and the fix of O2808 broke them in CI.
- That giving up a stream after 0.4 s of silence was all of [O2604](bugs/o2604-stale-transients-after-an-outage.md). It would have starved every path that is longer than that.
- That a frame which never came on a link of 24 or 32 kbit/s was that fix's doing. The same frame is missing without it.

## Left alone
- For effects, a fence passes on the status of the last attempt, and not the one that was counted. A refused connection just before a move can therefore renew a doubt once.
- Stations hold transient outputs for a note at any age.
- The headset page still cannot change station ([O2805](bugs/o2805-page-cannot-change-station.md)). That needs the other station's address, its `--allow-origin`, and a wider content security policy.
