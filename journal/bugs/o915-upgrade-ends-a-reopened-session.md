Fixed. **O915: The upgrade ends a session that bf8c219 had reopened from backups.**

**Promise.** Q130; CHANGELOG.md step 3: a session that was once resumed with `--accept-loss` "may need that flag again"; Q7, Q51.

**Trigger.** Under bf8c219 a session is closed, reopened from backups with `resume --accept-loss` (allowed there, case R83), and acknowledges 30 more inputs.
Two hosts with tombstones of the given-up close stay away until the upgrade or later. (They must be away for that resume to work.)

**Harm.** When they return, the client is told `closed`, which is final. The new stations record the close, and `--accept-loss` is refused ("a close is final").
It also happens to the serving session if they return after it has reopened, or after the stations were added (once each). The data can still be saved; the id and tokens are gone.

**Cause.** The conversion keeps `loss_accepted`, but the new rules ignored a consent that the old release honoured. Any tombstone stopped the crew, answered any client, and was believed by a new station.

**Runs.** 6 of 6. Control (the hosts return before the upgrade): 0 of 6. Found by the tester of the operator's tools.

## Fix
A converted tombstone of a close is in doubt: its host tells no client or station of it, and takes a census of every host in reach (`node/doubted_closes.rs`).

- If a host shows a crew that has given the close up, the tombstone becomes a former member's. Such a crew lists a recovery by an earlier release, without stations, that the close lacks, and an operator has accepted its loss. That crew is not stopped by the tombstone meanwhile.
- Once at most one host is silent, the close is stored as settled, and stations are asked to list the host's sessions again.
- A close whose state a restored copy has taken stands at once, since the tombstone may be the only record of that owner.

A close in doubt still stops any crew from backups that has no such consent, and no new `--accept-loss` is taken while a host shows it.

| Option | Why not |
|---|---|
| Change only `has_lost_close` | The host answers clients and stations before either has heard of the reopened crew |
| Doubt for 5 s after a start (`a321bc4b`) | A client or station that asks later, while the crew is still down, hears `closed` |
| Doubt until the tombstone's own voters have answered | The backups may be of an earlier crew, on other hosts. All three voters then have the tombstone, and agree |
| Wait for every host | One dead host would hide every old close for good. One cannot hide a crew |
| Demand that `loss_accepted` itself is from before stations | The upgrade may need `--accept-loss` again, which overwrites it, and a crew in the log cannot gain a field |

## Cost
One census for each converted close, 16 at a time. While two hosts in reach are down and not revoked, a client of a session that an old release closed hears `unreachable`.

## What is left
These are by reading.
- A reopened crew that is out of the tombstone's reach when that is settled is not found, as in any census.
- If most of the closed crew stopped before deleting their logs, they recover the closed session for its clients, and tell the stations.
- The last row of the table had a price, which was [O1942](o1942-new-consent-reopens-an-old-close.md).

No close by `193c9407` or later is doubted: their tombstones, logged or forced, name the site.

## Test
`audit/cases/run upgrade_ends_a_reopened_session` starts from directories that `bf8c219` wrote (`audit/cases/harness/reopened_session.py`). The hosts with tombstones return with the others, before them, or after the loss was accepted again.
The rules are in `node/tests/doubted_closes.rs`, `only_a_consent_from_before_stations_gives_up_a_converted_close` and `no_new_consent_can_give_up_a_converted_close`.

## Is the changed test as strict?
A model that had not written it compared the case with an earlier one, before the fix. It is: the recording has the same faults, the client resumes where it was, and the demand and the waits are unchanged.

`they_return_after_the_loss_was_accepted_again` adds the first stations with three hosts of five. It was written beside S901's fix, under which that exits with 1, and could not be set up once both were merged. Its set-up now demands that status.
