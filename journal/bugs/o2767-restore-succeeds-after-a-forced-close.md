Fixed. **O2767: `restore` exits with 0 for a session that was deleted before it ran.**

A model found it by pausing a restore, and closing its session by force meanwhile.

## Cause
The last step of taking ownership tells the new owner. A closed session's tombstones accept that record too, and their answer was taken for the session's start.

## Fix
`take_ownership` fails unless the new owner's log has the record, which covers `resume` too. The restore also fails if its last look shows the session as closing or closed. It costs nothing.

## Test
`audit/cases/saves/restore_succeeds_after_a_forced_close.py`.
