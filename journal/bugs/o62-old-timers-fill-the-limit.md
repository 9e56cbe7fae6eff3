Fixed. **O62: after an upgrade, the old version's JavaScript timers counted towards the new one's limit of 1,024**, so its `setTimeout` could throw until they had fired.

## How it showed
Found by a tester of the clients.

## Cause
An upgrade carries timers over, but a JavaScript timer's callback stays behind.

## Fix
The old version cancels its timers as it exports its data. If the upgrade fails, that is undone with the rest.

## Cost
None found. The old version must have been built with the fix.

## Tests
`wasm_toolchain_the_old_versions_timers_leave_room_for_the_new_ones` failed without the fix.

## Attacks
By reading, the watchdog's timer was left set, and took one of the new version's for up to a second. It is now cancelled too.
