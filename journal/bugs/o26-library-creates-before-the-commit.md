Fixed. **O26: `Operator::create` returned before the session was on any disk.** A restart just then lost a session whose creation had succeeded.

## How it showed
Found by reading the fix of [O20](o20-create-before-it-is-saved.md), which had changed only `session create`. `statite dev` and any other user of the library still had the bug.

## Cause
The wait for the first commit was in the command, and not in the library.

## Fix
It is now in `Operator::create`. The lab, which starts hundreds of sessions before any fault, calls `begin_creating`, which promises nothing.

## Cost
A creation through the library waits for one commit.

## Tests
`a_session_is_committed_when_the_library_has_created_it` failed with "nothing is committed".

## Attacks
Four sessions were served after every host was killed straight after their creation. By reading, no caller but the lab skips the wait. Two creations at once showed [O45](o45-one-name-for-two-sessions.md).
