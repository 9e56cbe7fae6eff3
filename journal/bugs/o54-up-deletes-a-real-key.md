Fixed. **O54: `statite up` overwrote a real cluster's key, and then deleted it.**

## How it showed
Found by a tester of the operator's tools.

`statite up --dir fleet` was tried, `statite keys new fleet` made a real cluster in the same directory, and `up` was run again. It exited with 0, and the key, the cluster file and the operator's credential were gone.
The documents use that directory for both. `statite dev` shares the code.

## Cause
`up` marks its directory, and took every file in a marked one for its own. The mark outlives the files.

## Fix
The mark names the emulated cluster's key. Only files that belong to that key are removed, at the start and at the end, and any other is in the way.

The same loss had another route: `statite keys operator --out` could name the key's own file. No secret is now written over a cluster's key.

## Cost
Files that a killed `up` of an earlier build has left must be removed by hand. So must those of an emulated cluster whose key was replaced.

## Tests
`after_a_trial` and `by_a_credential` in `audit/cases/tools/up_deletes_a_real_key.py`. Both failed without the fix.

## Attacks
None yet.
