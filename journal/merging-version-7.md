# Merging the fixes of version 7

## The problem
Seven families of bugs were fixed side by side, each by one model, and merged within an hour. The full CI takes 40 minutes, so no family had run all of it. This is what broke where they met, and what is left.

## What broke
| Change | What it broke | Lesson |
|---|---|---|
| `SessionSpec` gained a field of version 7 | Version 5's frozen types reuse today's spec, and `migrate` read them with plain postcard, which expects the field. Records of versions 4 and 5 no longer opened. Its tests on checked-in files caught that | A field of `since7` is left out only under `wire`. Any other reader must name its version |
| Warnings under `--json` went to standard error (O2942) | 19 tests of the operator's commands, twice | The first fix changed a helper without reading its callers. Only its own case had been run |
| A restarted client drops dependent frames (O2669) | The simulator demanded that it send them | The oracle had the product's mistake |
| Rejections were doubted after an election (O2760) | Five cases, and a fixed seed on another branch, whose owner took it for their own | Narrowed to a 202 |
| Simulated stations started at version 7, for the sake of R1560 | The seeds that upgrade from version 6 | They now start at their plan's version |
| Nothing | A test of the lab, by a race that had always been there ([K2991](bugs/k2991-outage-misses-its-session.md)) | |
| The judge makes fewer needless moves | [H911](bugs/h911-older-connection-drowns-the-newer.md)'s case, which had been passing by their help | Its cause is now fixed at the station |

## What testers then found
Four models that had written none of the fixes tried them for half an hour, and found twelve bugs. Eleven came with a fix, or were made common by one. None loses an acknowledged input.

- Mended: O3020, O3021 and T3023 in the close, and O3040 and S3043 in masking. No new tester has tried these, nor the fixes of R2903 and H911.
- Open: H3042, T3041, T3001, T3060, T3022, R3000 and S3061. Each fix changes a rule of safety, a format or the judge, and there was one run of CI left. No fix was undone for them, since each old bug was a loss or a wrong answer, or the collapse of the 600.
  H3042 is the worst: it takes no fault, and stops a service's calls for good.

## What the fixes cost
Each bug's file has its own. An operator will notice these:

- A power cut that costs a disk and restarts a station needs [one command](witnessed-recoveries.md).
- A change of the layout beside a dead host needs [a flag](restarts-and-old-disks.md) once most hosts have restarted.
- A true bare 409 waits 5 minutes, unless the service is [declared to have no retrying gateway](bugs/o924-applied-effect-gets-a-false-answer.md).
- A close that would drop jobs or unfinished inputs [keeps the session](one-account.md), and exits with 1.
- Reopening after a power cut [reads every base first](reading-before-counting.md), which took 0.3 s more with three sessions of 48 MiB.

Nothing was timed under load. The next comparison of the farm with `58693543` should look for these: values of version 7 are encoded twice, stations record calls, and restarted hosts ask their peers more.

## Noticed and left alone
- The aim was to delete more rules than were added. The judge of moves added about 230 lines, and the account of a close about 445.
- `member/mod.rs`, `io.rs`, `machine.rs`, `node/replica.rs` and `membrane/src/wasm.rs` each have over 600 lines.
- Only the seeds that upgrade from the last release still simulate version 6. They catch a new field that is sent too early, and not a new variant, which only the cases with the real release would.
- The simulator allows a wait for an operator for the rest of a run, once any disk has been harmed and any station has restarted. [The check of changed tests](replaced-tests.md) has that, and the other tests that are weaker.
- Only the simulator, stories and small cases have run the judge of moves. `uneven.toml` and the 600 sessions have not.
- The changelog's part for `58693543` is as that release had it, so it still calls its changes those since `3b93b6a9`.
