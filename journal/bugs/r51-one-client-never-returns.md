Fixed. **R51: after a plain power cut, one client that never returned kept the others out until an operator accepted a loss.**

## How it showed
Found by the check of `da18376`. In seed 517050 a session whose visitors came and went was `unconfirmed` for a minute, with its steady client present, until `session resume --accept-loss`.

With two clients and no damage to any disk, the one that stayed was still refused 45 s after every host was back. On `93cb9a9` it is served.
Promise 11 says that a session whose data survives reopens by itself, so the wait is a bug as well as a cost.

## Cause
A recovered log must be confirmed by every client that it has as connected, since the absent one may have seen more.

## Fix
[Stations](../stations.md) are the record outside the hosts that every acknowledgement waits for. A client now has 2 s to object.

`a_recovery_does_not_wait_for_a_connected_client_that_never_returns` and `audit/cases/clients/one_client_never_returns.py` pass with the same faults.

## Before there were stations
The rest of this page is about hosts alone. Rules and tests that it names may have gone.

None is possible without losing acknowledged inputs elsewhere. Take a log that has clients A and B as connected.

1. The power is cut, and B dies with it.
2. The disks are copied. A and B's terminal are cut off from the hosts, and B goes on through another terminal, which acknowledges an input. B and that terminal die. The copies are put back.

Every disk, A, and B's first terminal are the same in both, so serving A in the first serves it in the second. The model compares the disks and clients of these two in `a_rollback_cannot_be_seen_while_the_client_that_saw_more_is_away`.
Refusing in both is the present wait. These ways round it were reasoned through, and not built:

| Evidence | Why it fails |
|---|---|
| B's terminal keeps its last hello, and speaks for it | That terminal saw service stop and B leave, in both |
| Disks count their starts or writes, and peers remember the counts | Every peer that is put back forgets, and one that was cut off like A has the count at the copy |
| A was served until the last moment | It cannot tell the last moment from being cut off |

What would settle it is a counter on each host that cannot be put back, or a record outside the hosts that every acknowledgement waits for. Statite assumes neither.

### Cost
The wait.

### Tests
These failed: `after_a_power_cut` in `audit/cases/clients/one_client_never_returns.py`. Its control passes.

### Attacks
The three rows above.
