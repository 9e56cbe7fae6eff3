Open. **T9: link bytes and disk grow by more than 10% over 300 handovers.** `long-haul-ageing.toml` grew by 1.19 in link bytes, and a small run of
`long-haul.toml` by 1.16 in disk.

## How it showed
Found by the independent review of `171906a`.

In the runs of [the long haul](../long-haul.md). `long-haul.toml` has never been run at full size.

## Cause
That page traces the link bytes to a state that compresses less as it ages. The disk's growth has not been traced.

## Fix
None has been tried. Left to do: run `long-haul.toml` at full size on a quiet machine, and trace whatever grows.

## Cost
None.

## Tests
`audit/cases/run cost_grows_with_age` is the ageing scenario with one session of 32 MiB, for three minutes. It decides nothing, since its sky is too
fast for a busy machine, and it is no measurement of promise 14. On a very busy machine, link bytes grew by 1.08 and disk by 1.50 at `171906a`, and by
0.86 and 1.37 in a later build. The real scenarios take 35 minutes, so no test runs them.

## Attacks
None yet.
