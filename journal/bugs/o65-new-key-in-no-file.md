Fixed. **O65: `authority add` locked the operator out if the cluster file had an edit in it.**

## How it showed
Found by a tester of the commands. `add` succeeded, the hosts were renewed under the new key as documented, and no command could reach them.

## Cause
A command leaves an edited cluster file alone, so the new key was written into no file. Nor was it if another operator had added the same key first.

## Fix
`add` and `retire` refuse while the file has edits, and say what to do. `add` signs a version whenever the file lacks the key.

## Cost
An edit has to be applied or discarded before the key is replaced.

## Tests
`with_an_edit` in `audit/cases/configuration/new_key_in_no_file.py`, and `adding_a_key_that_another_operator_has_added_writes_it_into_the_cluster_file`. Both fail without the fix.

## Attacks
A tester read it, and found nothing.
