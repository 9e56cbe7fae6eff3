Fixed. **T1443: after a passing fault of its bulk link, the only successor is passed over until the source has set.**

**Promise.** P8, P11 and P13: with a capable host in range, a successor is hot before the window ends, and no client is refused.

**Trigger.** Four hosts set together, as a plane does, and a fifth stays. No base reaches the fifth for about 20 s. That ends 20 s before the others set.

**Harm.** There is no planned handover. The fifth is seeded only after the source has set, and the client is refused as `unreachable`. It waits 5.3 s for a state of 8 MiB at 12 Mbit/s, which is the whole transfer.

**Cause** (read from the code; the source logs `PassedOver ... Unseeded`). `pass_over_unseeded_hosts` excludes the host for 120 s, and clears that only if `has_alternative_to` is false.
Any host in range that does not vote counts as an alternative, even one that sets with the source. Only voters' windows are looked at. A move among the setting hosts forgets the exclusion, and hides the bug.

**Fix.** A source that sets before the exclusion would end lifts it, once every host that the advice names instead has a base, if the advice has no successor.
It does the same if the successor sets within 10 s of the source, and the excluded host stays over 10 s longer (`retry_unseeded_if_needed`).
Counting only hosts that outlast the source was not chosen, since the hosts of a plane can set a second apart.

**Cost.** Such a host is invited again about every 6 s while its fault lasts, each time with two changes of crew.

**Runs.** It failed 4 of 4, and the control passed 2 of 2. It came with H1180's fix: `662efd6b` passed 2 of 2, and handed over 9 s before the source set.

Found by the tester of clients. Its tests are the story `the_only_successor_is_tried_again_after_its_fetches_have_failed`, and:

    audit/cases/run healed_successor_stays_passed_over
