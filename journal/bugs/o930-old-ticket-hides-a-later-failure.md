Fixed. **O930: after `upgrade --fail-unfinished`, a later input's failure was never reported.**

Found by the tester who checked clients' records under faults. The new version ended an old ticket while another input was unfinished. When it failed that input, the client was told `pending` for ever.

## Cause
The membrane only counted unfinished inputs. Any ticket lowered the count, and at 0 it passed no ending on. Ending a ticket twice did the same, and let an upgrade pass an unfinished input.

## Fix
The source takes the open tickets from the ledger, which has always had them, and keeps track from there. If an ending leaves another count than one fewer, that count goes on the tape. A count that an earlier release left too low is put right at the next ending.

Keeping the tickets in the app's state was rejected: it changes the stored format, and 16,384 of them would crowd an image's header. Passing on every ending would have left the count wrong for upgrades.

## Cost
Nine bytes of the turn's 64 KiB of tape for each ending of a ticket that is not open, while another is.

## Tests
`audit/cases/run O930`.
