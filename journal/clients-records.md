# Checking clients' records under faults

A model that had not seen the journal ran real processes at `0362d81b`, and checked what clients and the service saw with its own checker. That caught all six corruptions that were planted in a record.

| Runs | Result |
|---|---|
| 142 power cuts, of which 136 dropped unsynced sectors or names | Some were back to back, so there were 237 reopenings of a session. None lost anything or needed an operator. The median took 2.5 s, and one took 5.2 s on saturated cores |
| 502 restarts in 62 clusters, each with an old, empty or revoked disk | Of 1,506 outcomes, 482 sessions served with nothing missing. The rest did not serve in the 5 s that were watched. No key was used twice in 29,474 effects, with 103 accepted losses |
| Nine runs of mixed faults, with 55 saves, 34 restores and 28 upgrades | No loss or wrong answer. Two did not settle: one by a bug in the client, and one on saturated cores, which was not traced |

Four earlier runs were discarded for a bug in the script. Its two finds came from aimed cases: [R1560](bugs/r1560-one-old-disk-passes-for-two.md) and [O1561](bugs/o1561-session-waits-for-a-revoked-host.md). It did not judge the limits on time.

## Verdicts
These are model-labelled, and name rows of [the list of promises](../audit/promise-list.md).

| Row | Verdict | Evidence |
|---|---|---|
| B11 | held | no output number or turn had two values, over 595,000 turns, as WebSocket clients saw them |
| B12 | broken | only by R1560; none of 484,000 acknowledged inputs was lost in random runs unless an operator gave it up |
| B13 | held | outputs in order on every connection |
| Q1 | broken | R1560: one old host disk, one emptied or revoked, old stations; the exclusion is worded too narrowly |
| Q2 | held | in `moved` messages one host a term, and terms only rose (2,300 terms); packets were not watched |
| Q3 | held | one value for each output number and effect key |
| Q4 | held | no gap or repeat for any of 3,200 clients |
| Q5 | broken | only by R1560; held in 142 power cuts and 502 mixed-disk restarts |
| Q6 | held | the hash chain was recomputed from outputs, final states matched, the clock never went back |
| Q7 | broken | R1560 carries on from older state; in random runs no client was ended without cause |
| Q9 | held | hosts restarted on 777 old and 281 empty disks, and no session served less |
| Q10 | held | old disks after moves, and after 157 forced closes, never served older state |
| Q22 | held | 142 cuts (136 dropped writes), 79 reopenings, no operator; median 2.5 s, one took 5.2 s on saturated cores |
| Q23 | held | 237 of 237 session reopenings had every acknowledged input |
| Q25 | broken | only by R1560; of 1,506 session outcomes after mixed disks, 482 served with nothing missing and the rest did not serve |
| Q30 | held | stations started on 153 old and 158 empty disks with no wrong answer; the 1 s was not measured |
| Q35 | held | the power-cut part only: 5,176 unsynced sectors and 161 unsynced changes of names were dropped |
| Q36 | held | damage at a start only: 10 power cuts with random damage to one host's disk were repaired with no operator |
| Q46 | held | clients resumed at other stations and terminals with nothing lost or run twice |
| Q47 | held | `moved` came first, and no acknowledgement passed what was sent; payloads of 0 to 65,536 bytes |
| Q51 | held | saved_through and `closed` agreed with the history over 37 closes |
| Q52 | held | trapping inputs were reported and left no trace |
| Q58 | held | 40,900 effects; no key had two bodies, no effect two keys; order not checked after an accepted loss |
| Q61 | held | each answer that the app got matched the service's; not checked after an accepted loss |
| Q65 | held | each input once and in its client's order |
| Q88 | held | no acknowledgement after a successful close; not probed once all stations had forgotten (O1405) |
| Q90 | held | restores after `close --save` had every acknowledged input |
| Q91 | held | 14 confirmed saves were searched for the latest acknowledged inputs |
| Q95 | held | 43 replays on Cranelift or Winch exited with 0; damaged saves were not tried |
| Q97 | held | 34 restores: clients joined afresh, and last_inputs covered all that was acknowledged |
| Q98 | held | no effect was applied under two keys across 34 restores |
| Q101 | held | 155 upgrades under faults kept the chain, clock and numbering |
| Q102 | held | failed imports left no trace |
| Q105 | broken | O1561: a session is said to wait for a revoked host to answer |
