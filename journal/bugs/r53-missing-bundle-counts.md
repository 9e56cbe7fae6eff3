Fixed. **R53: a host that had lost an app's bundle went on counting as a copy, and a bundle that every host had lost was not written back.** Inputs were acknowledged that one disk or none could rebuild.
After a power cut the session could neither be loaded nor saved, unless somebody still had the very same bundle.

## How it showed
Found by a tester of the fix of [R50](r50-base-directory-vanishes.md). The attacks on [R36](r36-files-deleted-under-a-host.md) had noticed the first way.

- `rm bases/*` on three running hosts. They saved their bases again, `/health` answered 200, and a note was acknowledged. After a restart the session stayed `loading`.
- Two hosts lost their base directories while a session's log still went back to its first turn. It needs no base then, so R50's fix missed nothing. A note was acknowledged, and was lost with the third disk.

## Cause
A member was told once that its bundle was on the disk. The host checked one bundle every 5 s and tried to fetch a bad one from the crew, but told the member nothing, and never used the bundle that the running copy has in memory.

## Fix
Every 5 s the host also lists its bundles, and reads any that is not listed (`host/src/bundles.rs`). Until a bad one has been replaced, no member that runs it counts as a disk that can rebuild its session.
It is written back from memory if the process has it, and otherwise fetched.

For up to 5 s before a host notices, inputs are on one disk fewer. Only the committed version counts: a base from before an upgrade is replaced at once in any case.

## Cost
One listing every 5 s. With no other host to move to, two hosts that cannot store the bundle stop the session.

## Tests
`audit/cases/run R53` has both ways, and each failed with "the acknowledged note is gone". The story is `a_voter_whose_bundle_has_gone_is_not_the_second_disk_until_it_is_back`.

## Attacks
Every host's bundle was overwritten in part, or cut to no bytes. Each was written back in 5 s, and a note outlived a power cut. With every base directory gone, nothing was acknowledged.
