Fixed. **O107: nothing could be saved from a last host that had logged an upgrade and not yet fetched its bundle.** The reason given was false, and the forced close that came next deleted every input.

## How it showed
Found by a tester of the commands. One follower's bulk link was down during an upgrade, and the other two hosts were then lost.

## Cause
The follower's copy failed for want of the bundle, so it distrusted its base and listed none. And a save never ended before an upgrade, though it needs that bundle too.

## Fix
A member that hears no source lists its distrusted base for a save. An unconfirmed save ends before an upgrade whose bundle no holder has. It says what it leaves out, and exits with 1.

## Cost
If that base was the cause of a divergence, `replay` and `restore` find it, and not `save`.

## Tests
`bundle_has_not_arrived` in `audit/cases/saves/save_lacks_an_upgrades_bundle.py` is the finder's, and failed with "nothing can be saved" without the fix. It now also replays the save.
`an_upgrade_mends_a_suspended_session_and_a_save_from_either_side_of_it_replays_and_restores` demanded that such a save fails outright. It now demands exit status 1, the words that say what is left out, and a replay.

## Attacks
A tester withheld the bundle of a second upgrade, with and without a restart of the last host. Each save had all that came before it, exited with 1, and was restored. After `statite deploy` of that version, a save had the rest too. The changed test is as strict: it still demands that a save without the bundle does not succeed, and a whole one once that is deployed.
A second tester read the changed test, and agrees.
