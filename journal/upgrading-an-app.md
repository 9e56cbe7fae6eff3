# Upgrading an app

An upgrade is one event in the log: the old version exports its data, the new one imports it, and every follower replays both. The source runs it on a duplicate of the app, and only
once a majority of the voters have the new bundle on disk.

## The problem

A session kept its first bundle for life. Mending a bug meant closing the session, and a session that its app had suspended could only be resumed into the same bug. Nothing ever deleted a bundle.

Only the chosen designs were built. The others were rejected by the arguments below, and have no numbers.

## How the new state reaches the followers

| Option | |
|---|---|
| Save, convert and restore as a new session | Clients need new tokens and effects get new keys, and the session is down meanwhile |
| Log the exported data | An entry as large as the state, in a log that all of a host's sessions share. 256 MiB is 0.9 s of a whole laser link for each follower |
| Run it on the source, and send the followers a base | Until a base has arrived, the source is the only host that can run the session |
| **Log the bundle's hash, and replay the export and the import** | Chosen. The entry holds a hash and a few host-call results. Commit, fences, recovery and `statite replay` need no new rule, and the usual digests check the result |

## When it fails

Followers never run a turn that failed, and an export may change the app's memory. An ordinary failed turn therefore costs the source its copy and the session a handover. That is a poor price for
trying a version, so the source exports from a duplicate, and a failure is only a note in the log. The cost is one copy of the memory while clients wait. Followers know that the upgrade succeeds, and make no duplicate.

## The bundle is data that cannot be replaced

An input after the upgrade is of no use without the new bundle. If only the source had that, losing its disk would lose acknowledged inputs in effect, although two hosts had the log. So the bundle goes first, to a majority, which also
keeps compilation out of the pause. The simulator checks that majority at every upgrade. For the same reason, a former member keeps its data until a majority of the new crew has the bundle.

## Deleting bundles

Counting references in memory is wrong after a restart: a recovered replica has no copy, so it cannot tell which versions its base and log name without reading them all. Each member therefore lists those versions
in its metadata on disk, and drops one only when its log starts after the last upgrade. A host deletes a bundle that has been on no list, and neither read nor stored, for a day of its own monotonic clock. That day also covers a bundle that
has been uploaded for a session which does not exist yet.

## What review found

- The list at first held only the versions that the source had announced. A follower that was away for two upgrades replays both without hearing of the first, so it now also lists what its copy loads and replays.
- While a request is pending, members report the requested bundle and not the one that runs. A former member could be released on the strength of a version that then failed. It now waits for the request to end. That kept former members for ever in two of 10,700 simulator seeds, where an operator went on asking an unconfirmed session, so a request that cannot be run yet is no longer held.
- A replay of an upgrade that read the tape differently was reported as a failure of the host, and not as a divergence. `statite new` left out the SDK's new file, so no new Rust project would have built.

## What is left

The pause grows with the state, and has not been measured at 256 MiB. Admission does not count the memory that the source needs during an upgrade. An upgrade cannot change the outside service.
