Open. **T2: many donors flood a link, and repair makes it worse.** Sessions are refused with no fault at a load of 0.27.

## How it showed
Found by the independent review of `171906a`.

32 small sessions in 16 cells cross one link with time to spare. Their donors start together and keep its queue full. Members beyond the link are
passed over as silent, and are seeded again over the same link. It resembles the fleet's four refusals.

## Cause
A donor that starts when the queue is already full takes that delay for its baseline (`crates/transfer/src/throttle.rs`). Relayed logs that stall are
sent again directly (`crates/protocol/src/source/log_paths.rs`), which adds to the queue. This is from reading, and no fix has confirmed it.

## Fix
None has been tried. Left to try: a baseline from the sky's light time instead of the first probes, and not passing a member over for a silence that
the link's own queue explains.

## Cost
None.

## Tests
`audit/cases/run donors_flood_a_link`.

- `dry_runs` is expected to fail. At `171906a` seed 1 had 5 refusals at a load of 0.27, and 16 at 0.55. After the fixes to repair those two runs had
  none, but seed 1 had 7 at 0.34, and seed 2 had 11 at 0.27. So the case now tries four seeds and four sizes, and fails if any has a refusal.
- `real` is the same with real processes. It decides nothing, since it depends on how busy the machine is. At `171906a` one run had no refusal, and
  another refused 4 sessions with 382,705 packets dropped.

## Attacks
None yet.
