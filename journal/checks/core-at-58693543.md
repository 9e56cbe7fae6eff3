# The core at `58693543`

A model read the hosts' and stations' code for ways to break the promises, and tried them on real processes of the release build, on three shared cores.

## Found

Each case showed its bug in three runs of three, and each control passed. None has been run on a debug build.

| | Takes |
|---|---|
| [R2907](../bugs/r2907-revoked-station-serves-on.md): two copies run | One partition, and revoking a station that answers |
| [R2903](../bugs/r2903-unread-base-counts-as-a-second-disk.md): an input is acknowledged on one disk, and lost | Two rotten bases, and then a lost disk |
| [R2900](../bugs/r2900-left-behind-tombstones-prove-a-close.md): a false `discarded` | Partitions, and a forced close that fails |
| [R2901](../bugs/r2901-grant-ends-an-old-stations-doubt.md): a closed session serves | A recovery out of range, one old station and one empty |
| [R2902](../bugs/r2902-proof-that-stopped-a-crew-is-forgotten.md): a proven loss is forgotten | Old hosts and stations, and then a lost disk |
| [O2904](../bugs/o2904-learner-hides-a-lost-session.md), [O2905](../bugs/o2905-crew-without-state-is-called-loading.md): a lost session is not called lost | Two or three lost disks |
| [O2906](../bugs/o2906-deployment-trusts-a-rotten-part.md): a rotten app is called ready | One part rotten on three hosts |

## What held

- **Clients' records.** Twelve runs of 70 s had kills, pauses, partitions, power cuts, old, empty and rotten disks, and an operator's commands. They acknowledged over 260,000 inputs.
  A checker that shares no code with the product found no loss, repeat, reordering or divergence. One run, whose core was full, ended with jobs and a call unfinished, and its seed passed on three cores.
  Several had late service or refusals on those busy cores, which were not traced. So these runs judge no time.
- **Large assets.** 193 steps on four hosts mixed upgrades, saves, power cuts and emptied disks with rotten or deleted parts on one host at a time. Every answer was right, and every save replayed.
  Under a moving sky the same run ended when it emptied two voters 0.8 s apart, which showed O2904.
- With 12 parts rotten on every disk of a running crew, the hosts mended them from memory. `save` failed until they had, for over 45 s, and `close --save` then worked.

## Leads that did not show

| Lead | |
|---|---|
| A full disk gives up its old state, and its donor is lost ([R24](../bugs/r24-old-state-given-up-before-the-new.md)) | Mended: `needs_room` now waits for a new base, and R907's case passed three times |
| A former member deletes the last copy while its release is on the way | Not in four tries, with its link 2 s late and the crew emptied 1 to 4.5 s after the swap. It was never released, and its save worked. A shorter delay was not tried |
| `StoredBases::newest` keeps sending a base that was left out | Not in one try. The donors kept such a base, but the long turns that call for a stored base had made them cut a newer one. The repair took 1.4 s, as without it |
| A revoked station releases old messages | By reading, it holds none for over 50 ms. The other half of that lead is R2907 |
| A rejected change of crew is dropped; `LostEffects` goes unlogged | By reading, mended by `has_lost_its_crew` and `keeps_lost_effects` |

## Left

- A save that misses an objection which no answering host has heard.
- `StoredBases::newest` when a lack of memory, and not a long turn, calls for a stored base.
- An upgrade that ends a session which `bf8c219` had reopened ([O915](../bugs/o915-upgrade-ends-a-reopened-session.md)'s "What is left").
- Whether O2904 also lets a restore pass a lost copy, since `find_owner` looks only for copies that are called `lost`.
- The change of key in the sealed packets, which was read and not run.
