Fixed. **O1362: a station could end the clients of another site's session.**

Found by a review of the code. It needs an altered station, so it was not shown with real processes.

## Cause
A host without a copy passed on `discarded` and `missing` from any station's poll. A host with a copy took a forced close or an owner from any station's answer. Its list for a station could also name another site's session as the next.

## Fix
A host uses only the polls from the site in the client's token, and only the answers from the session's own site. It lists only that site's sessions.

## Test
`a_station_ends_only_the_clients_of_its_own_site`, which covers the polls.
