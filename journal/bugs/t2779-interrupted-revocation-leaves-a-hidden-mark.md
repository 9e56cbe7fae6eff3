Fixed. **T2779: an interrupted `revoke station` left a mark that nothing showed, and the other station's revocation was then refused with advice to discard its records.**

Found by a model that tried others' leads on real processes. Nothing was lost, unless the operator took that advice.

## Cause
The command marks its station as leaving before it signs anything, so that two revocations cannot rely on each other. `status` never asked for marks, and the refusal had one text for two reasons.

## Fix
`status` names a station that has a mark, and says how to finish. The refusal names it too, and no longer advises `--discard-records`. That costs `status` one more round trip to the stations.

Letting a mark expire was rejected: the interrupted command may have signed its revocation, which can reach the hosts at any later time.

## Left alone
A mark that only hosts have, for a station that was silent, is not shown. A rival's refusal gives that reason.

## Test
`audit/cases/run T2779`.
