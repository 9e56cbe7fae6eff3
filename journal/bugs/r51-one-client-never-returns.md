Open. **R51: after a plain power cut, one client that never returns keeps the others out until an operator accepts a loss.** Nothing is lost. The fix of [R19](r19-unseen-rollback.md) brought this in, and lists it as a cost.

## How it showed
Found by the check of `da18376`. In seed 517050 a session whose visitors came and went was `unconfirmed` for a minute, with its steady client present, until `session resume --accept-loss`.

With two clients and no damage to any disk, the one that stayed was still refused 45 s after every host was back. On `93cb9a9` it is served.
Promise 11 says that a session whose data survives reopens by itself, so the wait is a bug as well as a cost.

## Cause
A recovered log must be confirmed by every client that it has as connected, since the absent one may have seen more.

## Fix
None has been tried. Serving without that client would undo the fix of R19, and lose acknowledged inputs after a rollback, which is worse. As in [R17](r17-new-client-after-a-restart.md), the hosts cannot tell the two histories apart.

## Cost
The wait.

## Tests
Expected to fail: `after_a_power_cut` in `audit/cases/one_client_never_returns.py`. Its control passes.

## Attacks
None, since there is no fix.
