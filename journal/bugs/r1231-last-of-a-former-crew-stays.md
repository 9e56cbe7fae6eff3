Fixed. **R1231: the last host of a former crew never deleted its replica, so the session could not move there.**

## How it showed
Found by CI. [R21](r21-former-crew-holds-its-hosts.md)'s case `holds_its_hosts` failed once with "the session cannot move to host 0". Nothing was lost.

## Cause
A recovered replica stops its census when any host of its crew answers that it has a leader, since that leader will release it.
Here another host of the former crew had already joined the real one, whose leader knows nothing of the former. Only the census could have shown that the replica was superseded.

## Fix
Only a leader whose crew was re-formed no earlier than the asker's stops the census.

## Cost
A few more messages in that case.

## Test
`the_last_of_a_former_crew_is_deleted_although_another_has_joined_the_real_one` fails without the fix.
