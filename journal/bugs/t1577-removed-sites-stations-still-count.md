Fixed. **T1577: the stations of a removed site block restores and changes of the layout, and the last of them cannot be revoked.**

- **Promise.** To remove a site, "edit the sky, and apply" (changing-a-cluster.md).
- **Trigger.** A site is removed in that way, and its stations are switched off.
- **Harm.** A save from that site cannot be restored elsewhere. With one of three hosts down, no change of the layout can be made. Both refusals advise revoking the station. `revoke` refuses the last one, and advises `add-stations`, which knows no such site. `status` shows none of these stations. Taking them out of `book.stations` in the same edit avoids all this.
- **Cause.** `ClusterFile::stations` includes those whose site is not in the sky. `Operator::check_owner`, `stations_missing_beside` and `ensure_station_may_go` go by that, and only `status` leaves them out.
- **Runs.** Case `removed_sites_stations_still_count` failed in 3 of 3 runs, and its control passed in all.

Found by the tester of the operator's tools.

## Fix
The last station of a site that has left the sky can be revoked, with `--discard-records`, so the refusals' advice works. Until then they still count, since they may have the only record of a close or of a confirmed change.
