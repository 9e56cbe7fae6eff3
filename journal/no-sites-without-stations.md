# A site without stations serves nothing

## The problem
Up to `193c9407` a site could run without stations. Nothing then noted its commits, so a rollback showed only if a client or a host happened to know better. Names, saves, closes and owners each had a second mechanism, which asked hosts and guessed at the silent ones.
O2, O122, O150 and R83 were fixed at sites with stations, and only narrowed at the others. O150 had a form that [no rule about silence](silence-without-stations.md) could fix without refusing every `create` on a train. R1233 came from recoveries that were confirmed with no grant.

## Options
| Option | Outcome |
|---|---|
| Keep the mode, and list its losses | Rejected. A weaker promise is no fix |
| Refuse `keys new --stations 0`, and any cluster file without stations | Rejected. Old clusters have such files, and a new site has no station until one is started |
| Keep the data, and refuse to serve or change it | Chosen |

## What was deleted
- A source's exception for a site that had never had a station, in notes, effects and outages.
- Confirming a recovery, or accepting a loss, with no station. Every recovery now draws a term that stations can grant. While it did not, the crew formed again when stations arrived, and forgot the operator's word. Four cases of upgrades showed that.
- The plain close's search for a hidden save, the forced close's rule for no stations, and `create`'s second look for a namesake.

The vote of tombstones in `admin/src/owner.rs` stays, since it also decides when stations have lost their records. So do the rules in `lineage.rs` for recoveries that no station granted, since stored logs have those.

## Cost
Such a site is down from its upgrade until two stations run.

## Tests that were replaced
`harness/before_stations.py` runs a session in one cluster, and gives its disks to another that has no stations.

| Test | Now |
|---|---|
| `site_without_stations` | Demands each refusal, and that one command then opens all the data |
| `stations_are_added`, `reopening_claims_success`, `backup_from_before_stations`, `first_stations_give_a_name_away`, `restarted_first_station_gives_a_name_away` | Start from those disks. Where the session must be served throughout, the site starts with one station |
| `set_crew_loses_its_name` | The same, with stations |
| `restore_beside_revoked_hosts` | The stations are cut off with the crew, and the restore is refused for want of them |
| `operator/recovery.rs`, and one test in `operator/owners.rs` | Stations are emptied in the power cut, in place of having none |
| `control_without_stations` of T904, and `without_stations_that_close_is_not_certain_until_they_have_returned` | Deleted. Each repeated a test with stations, and the close is now refused |
| Four stories of the protocol | Demand no service until there are stations, or cut the crew off from them |
