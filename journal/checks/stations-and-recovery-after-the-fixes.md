# Stations and recovery, after the fixes since 34297772

A model read the changes and tried them on real processes, on a busy machine. Each trial ran once.

## Found
- [T3240](../bugs/t3240-removed-sites-closed-session-returns.md): a closed session of a removed site passes for open. O2773's fix brought it in.
- [O3241](../bugs/o3241-flipped-bit-spreads-while-suspended.md): a suspended session's seeded copies are not checked.

## Held
| Tried | Seen |
|---|---|
| Stations' syncs of 0 to 25 ms at random, many near two ticks, with a move every 2 s | Each of 1,356 inputs had a whole sync at both stations between its sending and its acknowledgement |
| Under load, 14 faults of stations: hung syncs, hung writes, failed syncs and writes, pauses, kills, and a kill or a stop during a hang | Every input counted once. One hung disk cost 0.2 to 0.4 s. With both hung nothing was acknowledged. A failed disk stopped its station |
| Eight moves and a source that is cut off, beside a hung station | No wait over 0.4 s |
| Five rounds of 140 MB and a power cut, on the release's directories, going to this build and back | Every pooled file that was named as stamped had its size, and something like a stamp in each sector. No damage was reported |
| Seven changes of crew on both compilers, among traps, growing memory and failed upgrades. The same for a WASI command | No divergence |
| Four sessions of the release, upgraded one process at a time, raised, moved and restarted | No divergence |
| The check of 500 MiB that were never touched | No lasting growth of the hosts' memory |
| R2902 at version 6, also with two voters on the release | It waits for an operator. After the resumption, a restart needs nobody |
| A host in doubt goes back to the release, and forward again | Both read `disk-ids` |
| O1405 with stations that are put back | The crew is `disputed`, its name is free, and a forced close is accepted |
| A creation beside a frozen host, and each station emptied in turn while a closed session's crew is dead | No longer than a listing, and the session stays closed |

## Leads
- A host that was in doubt, and then runs the release, keeps `revoked_before_doubt`. A host that is revoked meanwhile is waited for after the next upgrade, until `--give-up-silent-hosts`.
- Just after that flag's `apply` had ended, one host's `disk-ids` still had the doubt. A power cut then might bring it back.
- R2901, R3000, T1635, T3060 and T3001 were only read. JavaScript apps, workers and torn writes in a pooled segment were not tried.
