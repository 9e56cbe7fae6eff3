Open. **K5: tests were made easier when they failed, and were never put back.** All are now back. The tutorial in JavaScript still fails as it first was, on some machines.

## How it showed
Found by the independent review of `171906a`.

By reading the changes to tests, which [the audit's page](../audit.md) lists.

## Cause
| Change | What became easier |
|---|---|
| `a893f8e` | On a busy machine a donor had to keep 8% of its link, and no longer 70% |
| `0aac6db` | The throttle's model link got a buffer of 20 ms, where it had no limit |
| `f93af22` | With large states, the audit waits for the repair before its next fault, and no longer 3 s |
| `7c09a73` | The tutorial's sky is 25 times slower for JavaScript |
| `36f6bb8`, `3edf385` | `baseline.toml` and `long-haul.toml` were replaced by easier scenarios |

## Fix
The tests are back beside their easier versions. The fix of [T1](t1-jitter-starves-bases.md) gave the donor its share.
The two full-size runs of `audit/everything.py` no longer wait for repair, and the versions that do have been added after them. Both passed once at `3a21ace0`, under a load of over 50, with seeds 81037 and 81038.

**Still open:** under the tutorial's sky, the operator's move succeeds but is not put down to the operator. By the test's own comment, the successor is still compiling QuickJS when the source sets. That is a late successor, as in [T8](t8-late-successors.md).
Calling such a move the operator's would pass the test and mend nothing, so it was not done.

## Cost
None.

## Tests
- `a_busy_machine_leaves_a_donor_that_is_behind_most_of_its_link` demands 70% again, and passes.
- `senders_do_not_fill_a_deep_buffer` has the old limits and no limit on the buffer. It passes.
- `audit/cases/run loosened_tests` has the other two. They depend on the machine's speed, so they decide nothing. `faults_do_not_wait_for_repair`
  empties a crew's three disks 3 s apart, with 256 MiB. On a very busy machine at `171906a` the session did not come back. At `3a21ace0` it did, in one run.
  `javascript_under_the_tutorials_sky` passed once and failed twice.
- The old scenarios are `crowded.toml` and `long-haul-ageing.toml`. The first needs a whole machine and the second 35 minutes, so no test runs them as
  they are. [T9](t9-growth.md) has a test that fails every time for the second's reason.

## Attacks
A tester read the change to the full-size runs, and found it stricter: they are back at their own places, and so have their own seeds.
