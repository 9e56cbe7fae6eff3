Open. **R19: a rollback that no present client sees, and three other admitted risks.** If two or more of a crew's disks are put back while the only client that saw more is away, another client confirms the older log.

## How it showed
Found by the independent review of `171906a`.

The documents admitted these. A story now shows the first.

## Cause
Nothing that is present holds any trace of what was lost.

## Fix
- **The rollback.** The model has two histories that no host and no present client can tell apart: `a_rollback_cannot_be_seen_while_the_client_that_saw_more_is_away`. To refuse in both, a recovery would need every client that ever
  joined, and every session with one replaced headset would need an operator after each power cut. Even that would miss a client whose joining was lost too. A host that knows of a later commit now stops the recovery
  ([R1](r1-former-crew-forks-a-session.md)), and one with later entries or bases keeps them. Left to try: waiting for every client that was connected when the log ended, and refusing when a base lies beyond the log.
- **A term used twice.** Hosts whose disks are put back are in the very state in which they drew the first, so only chance can keep the two apart. The draw is now from 2^32 terms, where it was from a million.
- **Nothing checked a log or a base until it was needed.** Both are now read again in the background: `damage_is_found_although_nothing_reads_the_entries`, `a_base_that_rots_is_replaced_although_nothing_loads_it`. So are bundles, one every 5 s or more, and one that is damaged or missing is fetched again from the crew: `so_is_a_bundle_that_rots_or_vanishes`. Until then its disk still counts as one that can rebuild the session.
- **Two of a crew usually share a plane.** Not tried.

## Cost
Terms after a recovery are larger.

## Tests
Expected to fail: `a_rollback_that_only_an_absent_client_saw_is_not_carried_on_from`.

## Attacks
The proof holds only if no disk is current. A learner that restarted held more and said nothing, and it now stops the recovery ([R7](r7-learner-released-by-a-recovery.md)).
Waiting for every client that was connected would turn more of these rollbacks into refusals, and has still not been tried.
