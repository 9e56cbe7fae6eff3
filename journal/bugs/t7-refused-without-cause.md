Open. **T7: clients are refused after one failed turn, during an upgrade of 256 MiB, and after a restart of a terminal with a wrong clock.** Promise
11 allows none of these refusals. Nothing is lost.

## How it showed
Found by the independent review of `171906a`.

The first is admitted in docs/promises.md. The others are the audit's seeds 85037 and 81029.

## Cause
- The first failed turn costs the source its copy. If no other member is hot, it replays from its base, and nothing bounds that to 1.8 s.
- An upgrade of 256 MiB can take over 1.8 s, and more with a fault during it.
- A terminal with a wrong clock looks for hosts in the wrong part of the sky, until it finds one by chance and learns the time.

## Fix
None has been tried.

## Cost
None.

## Tests
`audit/cases/run refused_without_cause`.

- `first_failed_turn` is expected to fail. At `171906a` the client was refused as `unreachable`. With a hot follower, even one out of range, it was
  not.
- `upgrade_of_256_mib` and `terminal_with_a_wrong_clock` run the audit with those two seeds. They depend on races and on a quiet machine, so they
  decide nothing. At `171906a`, on a very busy machine, the first had no refusal in its one run. The second refused three clients 2.9 s after the
  terminal was killed.

## Attacks
None yet.
