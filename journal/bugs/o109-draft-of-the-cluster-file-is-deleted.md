Fixed. **O109: `cluster pull`, `revoke` and `apply` deleted an operator's own `cluster.toml.new`.**

## How it showed
Found by a tester of the commands.

## Cause
A file is replaced by way of a draft beside it, and that was the draft's name.

## Fix
The draft's name ends in `.statite-draft`.

## Cost
None.

## Tests
`replacing_a_file_leaves_a_persons_draft_of_it_alone` failed without the fix.

## Attacks
A tester's `cluster.toml.new` outlasted `revoke`, `pull` and `apply`. Of 180 pulls into one file, three at a time, three failed, and the file was whole after each round. No test was changed.
