Fixed. **O134: the Rust client was told that inputs were saved, and never that they had failed and been undone.**

## How it showed
Found by a tester of the clients, with a backlog of small inputs and syncs of 300 ms. Of ten failed inputs among a million, two or three were acknowledged with no `Failed` event.

## Cause
The ledger forgets a failure once 65,536 later inputs have run. Headsets keep no more than that under way ([O15](o15-honest-client-out-of-step.md)), but the protocol's client had no such limit. One commit could carry a failure and all that made the ledger forget it.

## Fix
The protocol's client, which the terminal uses too, sends no input that is more than 65,536 beyond its last acknowledgement.

## Cost
A backlog of tiny inputs drains at no more than 65,536 for each round trip. Clients and terminals must be built again.

## Tests
`no_more_inputs_are_under_way_than_the_ledger_remembers` fails without the limit. The finder's run on real hosts reported all ten failures with the fix.

## Attacks
A tester checked the bound against what the ledger forgets, by reading only.
Another sent 200,000 inputs of one byte through a restart of the terminal and the loss of the source. All were acknowledged. None of them was made to fail.
