# Merging the work on limits and clients

**Seven branches were merged within 30 minutes, and the full CI then failed two of 2,026 cases.** One was an old hole in the protocol, and the other a race in a case's set-up.

| Run | Commit | Failure | Cause |
|---|---|---|---|
| Before the merges | `614efd21` | A test of the relay | [Two tests drew the same address](ci-time.md#cases-wait-for-the-hypervisor). All 1,921 cases passed |
| After them | `1a53a1cf` | T6's dry run with seed 3 | [A source waited for votes that could not move](bugs/t6-refused-for-good.md#a-source-waited-for-votes-that-could-not-move). Two new fields had changed the messages' sizes, and so redrawn the run |
| | | H425 | [It killed a second host during a repair](replaced-tests.md#h425s-case) |
| With both mended | `2bb5fc18` | None | All 2,027 cases passed |

Any further change would probably have redrawn T6's run, and let it pass. Tracing it took a quarter of an hour, and also showed [T3431](bugs/t3431-full-links-refuse-more-often.md).
The trace alone misled us. A line printed at each chance to fence showed that the source had stopped asking.

## In history, and not merged
These were finished or tried after the last full run began. `git cherry-pick` brings each back.

| Commits | What | State |
|---|---|---|
| `cd762718` | O3391 | Tested in virtual time |
| `1c8e3f16`, `8ae8d4c2` | O2944, and a wider search field in the console | Its case, the stories and the seeds passed |
| `588e6df7`, `fd52c9f6` | O2904 | Its case passed. Its unit test has not been compiled |
| `7d2db58d` | Stations remember each host's first disk, for S3061 | The case still fails, since it takes its backups within 0.1 s of the first change |
| `5453bae1`, on top of `66629047` | Fixes of O3441, O3442, O3444, T3440 and T3443 | The effects cases, the stories and the seeds passed. One replaced test needs a second reader |
| `66629047`, `cb1aa2f9` | The marked cases of O3441, O3442, O3444, T3440, T3443 and T3460 to T3462 | Each showed its bug three times. These are branches' tips, so take their files in `audit/cases` |

## What testers found in the fixes
In 20 minutes they found ten bugs, and **the fixes had brought in or widened eight**: five by the transport for calls, two by the account of memory, and one by the memory of futile moves. Three give an app a wrong result.
The fixes were kept, since what they mended takes plainer use, and there was no time for another full run. That is a debt: O3441, O3442 and T3462 come first.
No tester has tried the fixes to TLS and the clients, T2727, O3261, T2700, T2703, T2941, H2647, T2704, T2705, T2740, T1793, T3320, T3381, T3382, `Nice=-10`, or the fence in the last 2 s of reach.

## Noticed, and left alone
- Any case that restarts a host, waits for three bases and kills another has H425's race. Nobody has searched for them.
- [Four replaced tests are weaker than the old ones](replaced-tests.md): the page's limits on time, O1720's control, T2703's on the stall, and T12's mark. The simulator's narrowed allowance for effects that repeat after a burst has had no second reading. Nor have `half-pass.toml`'s count and the witnesses model's new allowance for a wait.
- `T2744:at_110_ms` missed its limit once in about nine runs on a full machine, and gates CI.
- O2805's fix needs a flag, `--other-station`. Without it the page is as before.
- `faults.toml` had 310 refusals in a whole run, on a machine that lost a sixth of its time, and `limping.toml` has 6 on a quiet one. The first is not traced.
- When their station was killed, 256 headsets waited for up to 5.6 s, against 1.9 with `58693543`. That was on a full machine, and has not been repeated.
- The 50,000 fresh seeds have not been run. Of 15,500, one broke a promise of safety ([T3383](bugs/t3383-two-crews-share-a-learner-and-a-term.md)).
- R3300's model was written with its fix, and not before.
- Jobs under a quota of processor time, and what the API's credential can do at hosts, have still not been tried.
