Fixed. **O20: `session create` succeeded for a session that a restart loses.** If a crew restarted before two of its disks held the founding, the session was `lost` for good, although its creation had exited with 0.

## How it showed
`audit/attacks.py --plan crews --seed 324006`, at `2e194e7`. Every host was killed during a creation, and one disk was emptied. The command printed the session's id, and its first client was ended as `lost`.

## Cause
A founder answers before its record is synced. The command waited only for a source, which need not have committed anything, and ignored whether that wait succeeded.

## Fix
The command succeeds only once a source reports a commit, as `session restore` already did. After 30 s without one it fails, and names the session and its hosts.
If all three founders answer, and none has restarted or has a commit or a client, it deletes the session, so that the name is free and the command can be repeated.
Otherwise the session may be in use, so it is kept, and the message says how to close it.

## Cost
A creation waits for one commit. One that cannot commit now takes 30 s, and fails.

## Tests
`audit/cases/create_before_it_is_saved.py`, in which two hosts cannot write during the creation. Without the fix it failed with "the creation succeeded". It now also repeats the failed creation.
The seed that first showed the bug was not run again.

## Attacks
None yet.
