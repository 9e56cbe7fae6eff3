Fixed. **R20: a former crew served while the only host that knows better was down.** It takes two emptied disks in the real crew, old disks in a former one, a client that was away, and a service that keeps no position.

## How it showed
Found by the independent check of the promises.

`audit/disasters.py --still --stories forgetful_crew --seed 324111`, at `2e194e7`. The former crew served from older state, and 861 outputs and effects had two values. It went on serving after
the silent host had returned with the later log, and a client of the real crew was ended as `out_of_step`.

## Cause
A recovery went ahead while one host outside its crew was silent. A host with an empty disk answers that it knows nothing, which was taken as if it had never held the session.

## Fix
A recovery now waits for every host that could hold the session. Excusing one only if no disk looks empty would fail in the same way with old disks.

## Cost
One host that is down holds up every recovery near it, until it returns, is revoked, or an operator resumes with `--accept-loss`.

## Tests
`a_former_crew_waits_even_for_a_single_silent_host`, and `one_host_is_down` in `audit/cases/recovery/former_crew_and_a_silent_host.py`, which failed with "the former crew serves".
Since [R26](r26-former-crew-confirmed-without-the-later-disks.md), its two empty disks hold the session by themselves. `one_host_is_down_and_no_disk_is_new` still fails so if a single silent host is done without.

## Attacks
No way was found to excuse a silent host safely: a survivor or a present client may have been cut off while the session moved on. Hosts that were not asked at all were the same hole: see [R25](r25-real-crew-has-set.md).
