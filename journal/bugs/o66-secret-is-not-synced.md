Fixed. **O66: a power cut could lose a new cluster key that hosts already trusted, or a credential that was being renewed.**

## How it showed
Found by reading. No power cut was staged.

## Cause
`write_secret` deleted the file, wrote a new one, and synced neither it nor its directory.

## Fix
It writes a draft, syncs it, renames it and syncs the directory, as is done for the cluster file.

## Cost
Two syncs for each key or credential.

## Tests
`a_credential_that_is_being_replaced_is_whole_at_every_moment` fails without the fix. No test observes the syncs.

## Attacks
A tester read it, and found nothing.
