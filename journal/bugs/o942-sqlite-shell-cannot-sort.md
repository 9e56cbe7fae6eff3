Fixed. **O942: the example SQLite shell could not sort 3 MB, and rolled back the open transaction when it tried.**

Found by the tester of apps and SDKs. `ORDER BY` gave "disk I/O error", and 30,000 rows became 0.

## Cause
SQLite spills to a temporary file past 2 MB, and no file can be written.

## Fix
It is built with `SQLITE_TEMP_STORE=3`, which keeps those in memory.

## Cost
Sorting counts towards the app's memory. A session that is already running needs `PRAGMA temp_store = MEMORY`.

## Tests
`audit/cases/run O942`.
