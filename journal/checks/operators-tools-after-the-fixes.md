# The operator's tools, after the fixes

A model read the changes to `crates/admin`, `crates/cli` and the restore since `34297772`, and tried them on real processes, in clusters of three to seven hosts.

## Found
None loses an input.

- [O3340](../bugs/o3340-kept-names-use-up-a-listings-time.md): with a dead host, listings can show closed sessions as open and running ones as silent. `58693543` does not.
- [T3341](../bugs/t3341-repeated-close-undoes-a-discard.md): after an `--unrecorded` save, a plain close takes back `--discard-unsaved`. `58693543` does not.
- [O3343](../bugs/o3343-second-restore-hides-a-last-turn.md): a second restore does not say that the app has had its last turn.
- [O3342](../bugs/o3342-deploy-passes-over-rotten-assets.md): `deploy` and `restore` do not check the assets on hosts that run the app.

## What held
Each was run once.

| Tried | Result |
|---|---|
| Six saves around two accepted losses, each restored. The second loss went back to before the first or after it, and once the stations were emptied too | Each count was right, or was said to be unknown |
| A restore after an unconfirmed recovery was closed by force | It said that the count was unknown |
| Four rounds of save, restore and upgrade with unanswered effects, three of them with a power cut | Every input was counted, and each effect was applied once |
| A session of 256 MiB at 90 inputs a second, rolled from `58693543`, with one host put back, then raised, and its source killed | No refusal, and all 2,497 inputs. Both builds replayed a save from the mixed cluster |
| `create --from`, `upgrade --all`, `save --all` and `close --all --save`, each killed twice and repeated: with no fault, a dead host, a dead station, a moving sky, and hosts of `58693543` | Each restored session had every acknowledged input |
| `save` and `close --save` with the same part of 66 MiB of assets rotten on every host | The parts were repaired, and the saves replayed |
| A closed session with two dead founders, after its stations were emptied together or in turn | It was not listed, and its name was free |
| A keeper whose file of names was overwritten | It started, and took the session |
| `cluster apply` after a power cut, with a dead host and an emptied or dead station, with and without `--give-up-silent-hosts` | Each status agreed with the hosts' versions |
| The API with two dead hosts, and with one or both stations of another site dead | Right, or 503 |

## Leads
- Hosts' checks of the API's credential were only read. The commands refuse that credential before they call a host, so a test needs a client of its own, as in `crates/cli/tests/operator/api_credential.rs`.
- By reading, that credential may make any `NamesCall`. So it can drop the kept names of sessions that have run, or fill a keeper. api.md does not list that right.
- By reading, `add_records` could survey after its deadline without keepers too, if a session really is silent and the stations are slow to read. Live hosts would then be called silent, as in O3340.
- A repeated `restore` whose first run was killed after it had succeeded exits with 2, and advises closing the new session.
- Not tried: `resume --all` killed in the middle, two cells, and the full load on a session of 256 MiB.
