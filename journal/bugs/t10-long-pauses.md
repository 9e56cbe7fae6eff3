Open. **T10: planned handovers pause for over 10 ms at p95.** They do on the farm, which used to pass, and in `crossing`, `plane-pass`, `dense`,
`overload` and the fleet.

## How it showed
Found by the independent review of `171906a`.

In the runs of [the results](../../docs/results/README.md). In three alternating pairs of the farm, `2a20481` paused for 14.6, 6.6 and 6.4 ms, and
`171906a` for 14.0, 17.0 and 10.1. Only the last pair had the machine to itself.

## Cause
With the default `far_handovers`, light time alone breaks the limit for a far successor. For the farm it is not known whether the product or [the
lab](k8-lab-falls-behind.md) got worse. Elsewhere the control is mostly as bad as the pause.

## Fix
None has been tried. Left to do: run `2a20481` and today's code alternately, with equally many relay threads.

## Cost
None.

## Tests
`audit/cases/run pause_is_too_long`.

- `far_handovers_by_default` is expected to fail. At `171906a` four far handovers paused for 84 ms at p95.
- `near_handovers` runs the demo's scenario. It decides nothing, since only a quiet machine can keep the limit, and it has not been run on one. No
  test runs the farm.

## Attacks
None yet.
