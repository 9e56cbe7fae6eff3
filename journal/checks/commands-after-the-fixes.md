# Commands and the API, after the fixes since `58693543`

A model read the fixes to closes, saves, restores, commands on many sessions and the API, and tried them on real processes, in clusters of three to five hosts.

## Found
`58693543` has none of these.

- [O3020](../bugs/o3020-close-with-a-save-drops-unsent-calls.md): `close --save` drops waiting calls at once if their server is down for a moment.
- [T3022](../bugs/t3022-idle-command-is-kept-as-unsaved.md): an idle command that polls with a timeout stops as `unsaved` at every close.
- [T3023](../bugs/t3023-restored-command-is-kept-as-unsaved.md): so does a restored command that was busy when it was saved.
- [O3021](../bugs/o3021-close-calls-finished-inputs-unfinished.md): a close that misses the session's end calls finished inputs unfinished.

## What held
| Tried | Result |
|---|---|
| Closes with jobs: plain, with `--save`, after an upgrade or a restore, with the source killed, at version 6, and raised in the middle | Every input's order was sent once |
| `create --from`, `upgrade --all`, `save --running` and `resume --all`, repeated under a moving sky, and with a station or a host down | Only the documented failures |
| `create --from`, `save --all` and `close --running --save`, each killed twice at random and repeated, in four rounds | Each repeat succeeded, and every session had a save |
| `--running` on suspended, unsaved and unconfirmed sessions | As documented |
| 30 races of three requests for one name, each at two servers, over two sites, with a station restarted in six | One session each time, and both servers agreed |
| A refused request after stations were restarted, and emptied one at a time, also with hosts and stations of `58693543` | It stayed refused |
| The API and `close --site` with a frozen host, a frozen station, and another site's stations both frozen | No false answer |
| `session create` with `protocol` edited to 7 or 9 in the operator's file, at version 6 | The hosts could still go back to `58693543` |

## Leads
- A repeated `upgrade --all` failed once with "may or may not have been upgraded", for an out-of-range session that had only ever run that version. It was skipped in one run of `58693543`. `AwaitUpgrades` waits for a note of the whole committed log, and not only of the last upgrade.
- After a repeated `save --all`, the earlier attempt is in `NAME-ID.3` and there is no `NAME-ID.2`, which sessions.md names.
- By reading, `--running` cannot tell the app of a session that has no copy loaded, so one such session of any app would fail `upgrade --all`.
- By reading, a host of `58693543` that takes over a session which waits as `unsaved` for its jobs would delete it.
- Not run: T2651, K2472, O2767, O2421, O2422, O2685, O2686, O2733, O2784, T2664, T2730, T2687, O2689 and H2771, and `upgrade --all` killed in the middle of upgrades that succeed.
