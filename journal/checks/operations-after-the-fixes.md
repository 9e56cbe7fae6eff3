# Operations after the fixes

A model tried the fixes of R3300, T3301, O3340 and T3341 on real processes, and only read those of O3342 and O3343. It found nothing that they had made worse. Each trial ran once.
Following T3383 led to [T3480](../bugs/t3480-former-crew-keeps-the-spare.md) and [T3481](../bugs/t3481-former-crew-deposes-the-serving-source.md).

## What held

| Fix | Trial | Outcome |
|---|---|---|
| T3301 | All hosts are killed 0, 0.06 or 1.5 s after a voter fails the check | Serves again, and its save replays |
| T3301 | At that moment the source is restarted, frozen or drained, or the follower is restarted | Serves again |
| T3301 | `close --save` and `restore` after a void check | Both succeed |
| R3300 | After the forced close, the old and the empty station return 4 s apart, in either order. One order also at version 6 | Waits for an operator |
| O3340 | Five sites, a dead host and a dead station. Another host or station freezes 0.5, 1.5 or 2.5 s into `session list` | The list is right. It takes 3.5 s before the freeze, and up to 9.7 s with it |
| T3341 | `session save` after `--discard-unsaved`, at versions 6 and 7, and with a raise in between | The save succeeds and restores, and the close finishes |

## A rough edge
A save that begins just as the session serves again after a void check takes about 11 s and exits with 1. It says that the copies differed, and `restore` refuses it without a flag. It can leave a `host-N` folder that holds no save.
A save a few seconds later succeeds, as the message advises.

## Leads left
- The saves that were replayed all seemed to have a base from after the void check. So `Archive::checks_void_through` may not have been reached.
- `add_records` gives the keepers, the stations' second read and the second survey one deadline. Two processes that fall silent in turn might still use it up.
- `checked_assets` outlasts a reset, so an operator that lives long has a host read an app's parts only once.
- After T3481 the serving crew's positions lie in the terms of the former crew's recovery. `Crew::lacks` may then take them for that crew's own. A power cut in that state was not tried.
