# The operator's tools, at 58693543

A model read the code of saves, restores, closes, upgrades, drains, keys and the API's rights, and tried its leads on real processes of a release build.
It found [O2940](../bugs/o2940-restore-counts-across-an-accepted-loss.md), [T2941](../bugs/t2941-failed-upgrade-keeps-its-assets.md), [O2942](../bugs/o2942-json-drops-warnings.md), [T2943](../bugs/t2943-api-cannot-close-an-original.md) and [O2944](../bugs/o2944-lost-asset-goes-unnamed.md). None deletes an acknowledged input.

## What held

Each was run once.

| What | Result |
|---|---|
| A rolling restart of four hosts by SIGTERM, and then by drain and an empty disk. Two sessions of 256 MiB took 500 inputs a second each | No refusal. The apps counted every input, also after all hosts were killed |
| Five hosts drained and emptied in turn, twice, between upgrades of 40 MiB of assets, with unused bundles kept for 3 s | The app read the right bytes. Its saves replayed |
| Each kind of file in a save damaged, and then deleted | `restore` refused, and named the file |
| 18 copies of a running host's directories, made file by file under load and put back | The host started and caught up. No refusal, and no input lost |
| Backups copied over directories that were not emptied | One host: served. All three: `disputed`. Both stations: the session that they had forgotten stayed `unconfirmed` |
| The key replaced under the API and its headsets. The API's credential, and each host's and station's, revoked and replaced | As documented. `retire` named the API and a station's headset |
| The API's close while a station was killed or frozen, until after the deletion | 503, and 200 once the station was back |
| Upgrade, save, close, restore and revocations with two cells and two sites | Right |
| Client numbers up to 2³²−1; an upgrade to a version with no workers or services | Served. An unknown call was told again to the version after that |
| 26 variants of a manifest | 12 gave the same result, and 14 were refused |

## Leads that were refuted

- A station that missed a close might refuse the API's record of it for good. It had the close within 2 s of its return.
- A session's first upgrade might keep its assets in memory after the close. They were freed within 80 s, as without an upgrade.
- Bases that are distrusted in O2944 might be deleted. They stayed for 40 s, and all 1,000 notes came back with the deployment.
- The API might start an app that only its own edited cluster file lists. It answered 422.

## Left

- **Hosts' checks of the API's credential were mostly read, not run.** The commands, the console, a station and a forwarder refuse it before they call a host, and it opens no session as a token. Only T2943 reaches a host's refusal. The rest needs a client of its own.
- A revocation by an earlier release ([S1232](../bugs/s1232-earlier-tokens-outlive-a-revocation.md)) needs that release's build. The documented ways to apply an effect twice (O1712, R1210, O1981) were not tried.
- Seen: `cluster revoke client` with the id of a closed or unknown session exits with 0, and says that the session will log it. After a restore, the old id is an easy mistake.
- Seen: `session create ""` makes a session with no name, which the API refuses to do.
- Read: a listed app that no session uses is never checked for damage. While its bundle is damaged, that host deletes no unused bundle.
- Read: `apply` asks only hosts which sessions it would strand, so it may remove the site of one that is `missing`.
