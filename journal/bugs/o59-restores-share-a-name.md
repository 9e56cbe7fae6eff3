Fixed. **O59: two restores of different saves under one name both succeeded.** Every later command refused that name as ambiguous.

## How it showed

Found by a tester of the operator's tools, who ran two at once.

## Cause

The fix of [O45](o45-one-name-for-two-sessions.md) covered only `session create`. A restore looked at the names before its upload, and never again.

## Fix

It looks again once its session exists. If a session with another state has the name, it deletes its own, which has not started, and fails. So at most one succeeds, and both may fail.
Restores of one state are left to decide by ownership, or all of them could fail again ([O43](o43-racing-restores-all-fail.md)).

## Cost

One more call to each host that answered the first survey.

## Tests

`at_once` in `audit/cases/saves/restores_share_a_name.py`, which failed with "both succeeded".

## Attacks

A tester read it, with a `create` and an earlier attempt as rivals, and found nothing.
