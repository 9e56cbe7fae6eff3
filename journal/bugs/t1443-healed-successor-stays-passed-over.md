Open. **T1443: after a passing fault of its bulk link, the only successor is passed over until the source has set.**

**Promise.** P8, P11 and P13: with a capable host in range, a successor is hot before the window ends, and no client is refused.

**Trigger.** Four hosts set together, as a plane does, and a fifth stays. No base reaches the fifth for about 20 s. That ends 20 s before the others set.

**Harm.** There is no planned handover. The fifth is seeded only after the source has set, and the client is refused as `unreachable`. It waits 5.3 s for a state of 8 MiB at 12 Mbit/s, which is the whole transfer.

**Cause** (read from the code; the source logs `PassedOver ... Unseeded`). `pass_over_unseeded_hosts` excludes the host for 120 s, and clears that only if `has_alternative_to` is false.
Any host in range that does not vote counts as an alternative, even one that sets with the source. Only voters' windows are looked at. A move among the setting hosts forgets the exclusion, and hides the bug.
To try: count only hosts that outlast the source, or try the host again while the advice has no successor.

**Runs.** It failed 4 of 4, and the control passed 2 of 2. It came with H1180's fix: `662efd6b` passed 2 of 2, and handed over 9 s before the source set.

Found by the tester of clients.

    audit/cases/run healed_successor_stays_passed_over
