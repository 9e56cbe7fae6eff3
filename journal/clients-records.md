# Checking clients' records under faults

A model that had not seen the journal ran real processes at `0362d81b`, and checked what clients and the service saw with its own checker. That caught all six corruptions that were planted in a record.

| Runs | Result |
|---|---|
| 142 power cuts, of which 136 dropped unsynced sectors or names | Some were back to back, so there were 237 reopenings of a session. None lost anything or needed an operator. The median took 2.5 s, and one took 5.2 s on saturated cores |
| 502 restarts in 62 clusters, each with an old, empty or revoked disk | Of 1,506 outcomes, 482 sessions served with nothing missing. The rest did not serve in the 5 s that were watched. No key was used twice in 29,474 effects, with 103 accepted losses |
| Nine runs of mixed faults, with 55 saves, 34 restores and 28 upgrades | No loss or wrong answer. Two did not settle: one by a bug in the client, and one on saturated cores, which was not traced |

Four earlier runs were discarded for a bug in the script. Its two finds came from aimed cases: [R1560](bugs/r1560-one-old-disk-passes-for-two.md) and [O1561](bugs/o1561-session-waits-for-a-revoked-host.md). It did not judge the limits on time.

## A second check
Another model extended that checker, which again caught six planted corruptions. It made 53 runs, of which the last 15 were at `b624572f`, with apps in C and JavaScript and a WASI command.

| What | How many |
|---|---|
| Records | 913,692 acknowledged inputs, 27,372 effects, 2,119 terms and 1,670 clients |
| Faults | 881, with 143 power cuts and 168 partitions. Restarts had 142 empty, 168 old and 50 damaged disks |
| Commands | 391 moves, 211 upgrades, 358 saves, 267 restores, 306 closes and 5 upgrades from `193c9407`. 104 were killed midway, and 175 raced |

No input was lost, no output was wrong and no effect was applied twice. These runs never put both stations back, and accepted no loss.

Ten runs were flagged. Three waited for an operator as documented, and four had mistakes in the scripts. Three stalled on overloaded cores, which is the likely cause and is not proved.
Recoveries needed `--disks-are-current` 40 times, after a station had lost its record.

The lead repeated its widest mix on a release build of `21fd6bc5`: 15 runs, 183,647 acknowledged inputs, 5,652 effects and 265 faults, with 34 power cuts. The checker found no promise of safety broken.
One client was neither served nor refused for 2.9 s, on a shared machine. That has not been traced.

[The list of promises](../audit/promise-list.md#the-independent-list) has its verdicts.
