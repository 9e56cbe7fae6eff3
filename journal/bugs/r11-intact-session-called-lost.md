Fixed. **R11: an intact session ended its clients for good as `lost`,** on the word of a host that it had left.

## How it showed
Found by the independent review of `171906a`.

That host found its two former peers empty. From then on, any 1.8 s without service ended the clients, and `session show` advised a forced close.

## Cause
One host's view of its own old crew became a final refusal.

## Fix
A host calls a session lost only once every other host has answered its census and none knows of a later crew. Usually it finds that crew and is released. A client takes `lost` only from a host of the crew that it knows.

## Cost
A session that really is lost is called `recovering` while any host is silent.

## Tests
`a_host_that_the_session_has_left_does_not_call_it_lost`. `audit/cases/recovery/intact_session_called_lost.py` failed with "refused for good", and now passes.

## Attacks
The first case and its control pass again. No fresh harsh seed, of 26,000, told a client of a loss that had not happened.
