Fixed. **R59: a crew that an operator had given up came back, confirmed itself and served,** without the inputs that had been acknowledged since. The hosts that held those were answering.

## How it showed
Found by a tester of the core. A session moved to three other hosts, and an operator once resumed it there because a headset had died in a power cut. Those hosts went down for long.
The first three were put back from backups, resumed with `--accept-loss`, and acknowledged 30 notes. When all six restarted, the crew that had been given up served.

## Cause
Terms of different histories were compared as if they were times, although each recovery draws its own. Evidence from before the term of an accepted loss was ignored, and so was any recovery that the crew had never heard of,
if its own latest had been accepted. So one operator's word gave up histories that began after it.

## Fix
A crew lists its *waivers* (`lineage.rs`): the recoveries at which an operator carried on although a host was silent, had a new disk or showed other work, or accepted a loss after the confirmation.
Doing without a client is no waiver. A waiver takes in those of every crew that the census has shown. A crew overrules another's recovery only if it has all of that one's waivers, and one more. No terms are compared.

If each of two crews has a waiver that the other lacks, nothing shows which operator spoke last. Both stop, and the next `resume` settles it for good. Drawing terms from the clock would have chosen without an operator, and wrongly under a wrong clock.

## Cost
That further wait. Waivers are stored among a crew's gaps, so no format has changed. A loss that an earlier build accepted is no waiver, so a recovered history that it gave up can stop the session once more.

## Tests
In `audit/cases/recovery/given_up_crew_serves_again.py`, `after_an_operator_did_without_a_client` failed with "the session carried on without 30 acknowledged notes". `after_an_operator_did_without_a_host` has the two waivers.
`a_waiver_gives_up_other_histories_for_good_whatever_their_terms` and the two tests after it have the rule. The model has no operator, and does not check it.

## Attacks
Fresh simulator seeds, plain and harsh. By reading, a waiver still gives up a later history that began from disks older than the waiver and was confirmed without an operator. That needs [R26](r26-former-crew-confirmed-without-the-later-disks.md) first.
A given-up crew that was paused, and not down, stopped. One that was cut off ran on, which was [R76](r76-given-up-crew-runs-on.md).
With two waivers and both crews in reach, `session resume` speaks to the crew with the higher term, and says what that one would lose. To choose the other, an operator must stop this one's hosts first.
