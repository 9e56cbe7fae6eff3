Fixed. **S1575: while a leaked key is being replaced, `add-stations` signs what its holder has changed, and `retire` can no longer undo that.**

- **Promise.** `retire` lists the changes that the operator's file lacks, and `--other-changes undo` drops them. After `add`, only `pull` takes them in (changing-a-cluster.md).
- **Trigger.** After `authority add`, the old key's holder revokes a host. The operator runs `add-stations --key new.key`, and then `retire`.
- **Harm.** `retire` lists nothing, and the host is revoked for good. No command has shown the change.
- **Cause.** `list_stations` in `add_stations.rs` starts from the hosts' file, and gives that to `apply` as if the operator had written it. It does not go through `Change::amend`.
- **Runs.** Case `add_stations_signs_a_strangers_change` failed in 3 of 3 runs, and its control passed in all.

Found by the tester of the operator's tools.

## Fix
While a key is being replaced, `add-stations` signs only the revocations of the operator's own file. It refuses if the hosts have another sky or other addresses than that file, since a new list of stations would have to carry those.

## Cost
Such a cluster gets stations only after `retire` or `pull`. That refusal has no test.

## Test
`audit/cases/run S1575`, which failed without the fix.
