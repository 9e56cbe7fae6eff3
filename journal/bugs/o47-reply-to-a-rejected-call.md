Fixed. **O47: an operator's command took the reply to an earlier call for the reply to its next one.**

## How it showed

Found by a tester of the fix of O30, in a run of the operator's tests on a busy machine.

`cluster apply` said that three hosts "gave an answer that makes no sense here", in `a_rival_version_keeps_a_key_that_hosts_have_been_renewed_under`. With few cores, 6 runs in 143 failed so.

## Cause

A call ended when its host's credential was rejected, but stayed in the queue for that host. Once the command had learned the new key, the next connection carried it.

## Fix

A rejection drops the queue, as a timeout already did.

## Cost

A host that is rejected is dialled once for each call.

## Tests

`a_call_that_ended_in_a_rejection_is_not_answered_in_place_of_the_next`.

## Attacks

Its finder repeated the test that first showed it. A tester read the other ways in which a call ends, and found none that leaves it queued. The new test failed without the fix, and passed 25 times in 25 with it.
