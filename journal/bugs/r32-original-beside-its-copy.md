Fixed. **R32: a closed session came back from backups, and served beside its restored copy,** although the copy's hosts answered its census.

## How it showed
Found by a tester of the operator's tools. `session list` showed two sessions of one name, and both acknowledged inputs.

## Cause
A host answered a census only from what it held of that very session.

## Fix
It now also gives the latest epoch of ownership of any copy that it holds. An original whose log knows only an earlier one is not confirmed, and `session resume` refuses while the copy runs.
A copy in another cell, or one that has been closed, is not found. That is [R19](r19-unseen-rollback.md), and [the promises](../../docs/promises.md) leave it out.

## Cost
An original that has got its state back waits for the hosts of a copy to load that copy's ledger.

## Tests
`from_backups` in `audit/cases/saves/original_returns_beside_its_copy.py` failed with "both serve".

## Attacks
The case failed on the earlier code and passed on this. By reading, a copy that the original has taken its state back from holds nothing up, unless that copy's hosts cannot load it. Each recovery then needs an operator.
