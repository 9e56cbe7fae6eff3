Fixed. **O1405: once every station has been emptied and initialised, a session that was closed by force serves again by itself.**

## How it showed
Found by the developer of the stations' rules, by reading. A crew is frozen, and its session is closed by force. Both stations get new disks and `--init`, and the crew returns.
The fault model lets only `--accept-loss` undo an ending that the stations forgot. It was briefly widened to excuse this, and that was taken back.

## Cause
If no station has a whole record, a source that holds its lease refills them all from what it knows, and it never heard of the close.

One emptied station beside one that was put back did the same, since the old record counted as whole.

## Fix
After a start, a station has each record *in doubt*, and its notes count for nothing. The doubt ends when a source has heard from a station that has none, or when no station's record is lost.
Otherwise the session is `unconfirmed` until an operator gives `resume --accept-loss`, `add-stations --disks-are-current` or `revoke station --discard-records`.

## Limit
If every station is put back to before the close, they cannot tell that from a power cut. So the hosts over the site remember the forced closes that stations list, and [tell a station that has restarted](../names-and-closes-on-hosts.md).
That is in memory, so it fails if all of those hosts restart too. The crew can also be served in the moment between the stations' start and the first host's answer.

## Cost
A running session now needs an operator if all of its site's stations restart and one has lost its record. At a site with one station, that is every new disk.

## Test
`audit/cases/run O1405`, the stories in `lost_records.rs`, and the model's `stations_that_may_all_have_forgotten_a_close_are_not_refilled`.
