Fixed. **H1341: an answered call's dead request held up its session's next effect for up to five minutes.**

Noticed by a tester who read the fix of [H905](h905-silent-service-exhausts-descriptors.md), and then reproduced. It needs other sessions' silent calls to have reached the host's limit on open requests.

## Cause
At that limit each session could have one request, and the dead one counted as that.

## Fix
The allowance is for each call, and an answered call's requests [hang up](h1261-full-budget-hides-a-services-return.md) at the limit.

## Cost
None.

## Tests
`audit/cases/run H1341`, and `repeats_take_a_quarter_of_the_files_at_most_and_never_stop_a_first_request`.
