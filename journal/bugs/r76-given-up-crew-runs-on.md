Fixed. **R76: a crew that was only cut off when an operator gave it up went on running once it could be reached.** The session had two sources, `status` found nothing wrong, and a client of the crew that was kept was ended as `lost` by the other.

## How it showed
Found by a tester of the fix of [R59](r59-given-up-crew-serves-again.md), with a partition in place of hosts that are down. It lasted until one crew happened to invite a host of the other.

## Cause
A confirmed source goes on asking the hosts that it has not heard from, and that is how running crews meet. One whose operator had accepted a loss did not, since no answer could stop it. But its own word would have stopped the other.

## Fix
Every source of a recovered session takes that census. It asks a host that runs in another crew until that has stopped, in case a message is lost.

## Cost
After an accepted loss too, each source asks every host once, and silent ones every 5 s. Both crews can serve during the partition, which is the risk that the operator accepted, and for those 5 s after it.

## Tests
`that_was_only_cut_off` in `audit/cases/recovery/given_up_crew_serves_again.py` failed with "both crews have a source".
`a_crew_that_was_only_cut_off_when_an_operator_gave_it_up_stops_once_it_can_be_reached` loses the first messages.

## Attacks
Fresh simulator seeds, plain and harsh.
Someone else read it, and found no way round it.
