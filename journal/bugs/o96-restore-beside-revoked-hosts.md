Fixed. **O96: a restore succeeded with no flag beside an original that was still serving,** once the two hosts that served it had been revoked or removed. The fix of [O42](o42-restore-waits-for-a-removed-host.md) brought this in.

## How it showed
Found by a tester of the commands. Two hosts of a crew were cut off with the site's terminal. The operator saved the session from the third, closed it by force, revoked the two, and restored it. Both sessions then acknowledged inputs and called the service.

## Cause
Revoked and removed hosts were not waited for. But hosts that are cut off have not heard of that, and a close without a source had not stopped them.

## Fix
Unless the close was committed, a majority of the last voters that shows no tombstone keeps the session in doubt while any of them is silent, whether or not they are still in the cluster (`Ownership::of`).
The crew may also have moved on to other hosts, and any disk that answers may be old, so no number of tombstones from a close without a source rules that out.
Unless there is a confirmed log or a committed close, every host that may once have been in the cluster counts as silent, if there are two or more (`Ownership::with`). Those are the revoked ones, and those of the sky that have no address.

So that none is forgotten, `cluster apply` lets a host leave the sky only if it is revoked, or answers and holds no session. `--force` does not overrule that (`stranding::forgotten`).
An earlier fix counted only revoked hosts, and only if most of the last voters had no tombstone. That missed hosts which were removed, and a voter's old disk. A list of removed hosts in the configuration was not built: earlier builds refuse a field that they do not know, and it would lack the hosts that have been removed already.
Hosts that an earlier build has taken out of the sky are still not known.

## Cost
If those hosts are really gone, the restore needs `--original-will-never-run`. Once any two hosts of the sky are revoked or have no address, even if they never had one, so does every restore after a close without a source, and every restore beside a disputed original.
A host that is silent must be revoked before it can leave the sky. One that has no address must be revoked too, or be given its address again, and then leave `book.hosts` and the sky in one change.

## Tests
`revoked` and `removed` in `audit/cases/saves/restore_beside_revoked_hosts.py` are the finder's, and failed with "both run" without the fix.

`after_the_crew_has_moved_to_removed_hosts` and `after_the_crew_has_moved_and_a_voter_has_an_old_disk`, in the same file, failed with "the restore succeeded" before the last fix. `a_silent_host_leaves_the_sky_only_once_it_is_revoked` failed without the rule in `apply`.

## Attacks
At first only silent voters counted. A tester had the cut-off crew replace a member, and one of its former voters return with an empty disk. `after_the_crew_has_moved_and_a_voter_has_lost_its_disk` is that case, and failed before.
Reading then showed that a crew which had left every last voter was not seen. `after_the_crew_has_moved_to_revoked_hosts` is that case, and failed before.
With one voter dead and revoked, a tester's restore needed no flag. With another voter's disk empty as well, it was refused until the flag was given. The changed cases only share their set-up.
With that fix, a tester's restore was refused until the flag was given, also when the revoked hosts had then been removed. But if one former voter returned with an old disk, the forced close left tombstones on a majority, and a restore succeeded with no flag beside a crew that served on revoked hosts. The last fix is for that.
A tester drained a host and took it out of `book.hosts`, as the documents said. It could then not leave the sky, and the refusal advised a drain, which needs an address. Putting it back, draining it and removing it from both in one change worked.
The refusal and the documents now say so. `a_host_without_an_address_leaves_the_sky_as_the_refusal_advises` follows that advice, and failed with the earlier words.
