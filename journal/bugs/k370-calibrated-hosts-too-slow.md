Fixed. **K370: the lab made the hosts of `slow-sky.toml` slower than the scenario says,** by an amount that changed from run to run.

## How it showed
With seed 62002, sources passed over 113 hosts as too slow in 110 s, and inputs waited for 69 s. With only four sessions, a host that the scenario calls fast still could not keep up. Dry runs show none of that.

## Cause
With `hosts.calibrated`, the lab timed one small loop before the run, and multiplied every host's speed by the result. That was 0.85 on an idle machine where the app's own ratio was 0.91 to 1.0, and 0.77 to 1.04 on a busy one.
Under load the app's turns take 1.14 to 1.21 times their `compute_us`, and were stretched all the same. A host that should need 0.85 of a core then needed all of one.

## Fix
Nothing is measured. A turn takes at least what the scenario's shares and dry runs assume: 1.15 times its `compute_us`, divided by the host's speed. The speed trial is held to its reference time in the same way.

It was only part of the trouble. The same seed still [fills 32 cores](../unreleased/bugs/t8-late-successors.md#on-real-hosts).

## Tests
None in CI, since it shows only in timing.
