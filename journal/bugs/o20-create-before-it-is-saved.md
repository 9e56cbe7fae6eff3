Fixed. **O20: `session create` succeeded for a session that a restart loses.** If a crew restarted before two of its disks held the founding, the session was `lost` for good, although its creation had exited with 0.

## How it showed
Found by the independent check of the promises.

`audit/attacks.py --plan crews --seed 324006`, at `2e194e7`. Every host was killed during a creation, and one disk was emptied. The command printed the session's id, and its first client was ended as `lost`.

## Cause
A founder answers before its record is synced. The command waited only for a source, which need not have committed anything, and ignored whether that wait succeeded.

## Fix
The command succeeds only once a source reports a commit, as `session restore` already did. After 30 s without one it fails, and names the session and its hosts.
The session may still start, so it is kept, and the message says how to close it.
The first fix deleted it if no founder showed a commit or a client. That lost an acknowledged input (see below), and was taken out.

## Cost
A creation waits for one commit. One that cannot commit now takes 30 s, and fails, and its name is taken until the session is closed.

## Tests
`audit/cases/stations/create_before_it_is_saved.py`, in which two hosts cannot write during the creation. Without the fix it failed with "the creation succeeded". It now also repeats the failed creation.
Seed 324006 now passes.

## Attacks
The first fix could delete a session that had acknowledged an input. With a fourth host silent, seconds pass between the command's look at the founders and the deletion.
In `starts_as_the_command_gives_up` the disks come back in that time, and it failed with "a session with an acknowledged input was deleted". The command now deletes nothing. A tester then made 50 creations, under a still sky and a moving one, restarting hosts during most of them and all hosts just after each. Every one succeeded, and served.

`on_one_disk` fails on a build without the fix, and `control` passes on it. Seed 324006 passed on a machine with a load of about five times its cores, and made 25 creations. An app that takes over 30 s to compile was not tried.
