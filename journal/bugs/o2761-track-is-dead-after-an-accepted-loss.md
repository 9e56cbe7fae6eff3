Fixed. **O2761: after an accepted loss, a connected watcher got no overlays for as long as was lost.**

- **Cause.** The tracks' numbers went back with the log, and a client drops every number that it has had.
- **Fix.** They jump by 2³² at each accepted loss. Stations count the jumps, so the same backups can be used twice.
- **Cost.** The first `missed` after a loss is about that large. It says that outputs were lost, and not how many.
- **Tests.** `track_is_dead_after_an_accepted_loss`, and the story `a_tracks_numbers_never_go_back_however_often_the_same_disks_do`.

Found by a model that followed up the known leads. See [the decision](../what-outlasts-a-lost-log.md).
