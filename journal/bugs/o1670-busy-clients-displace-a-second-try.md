Fixed. **O1670: with several busy clients, another event came between a collection's last step and the input that it was for.**

The sound input then failed: 4 of 30 with six clients and a timer. The maintainer of apps found it from a tester's lead.

## Cause
[O1622](o1622-timer-overtakes-a-second-try.md)'s fix let inputs into the next batch only if the last one had left that input over. A batch that was sent ahead has other inputs.
And the queue put the input's client behind any that this source had never served. That was found by reading.

## Fix
Inputs are let in during the steps of any collection that is for one, and that one goes first.
Back pressure can still hold it back as the steps end. If another event runs then, it gets one more collection.

## Cost
That collection. An input that is overtaken after both can still fail, since more could go on for ever.

## Tests
`audit/cases/run O1670`, and `the_client_to_serve_next_goes_before_one_that_was_never_served_and_only_once`.
