Fixed. **T1183: `apply` counts a revoked host as covering a site, and strands its sessions without `--force`.**

**Promise.** `apply` refuses a change that would strand a session, such as one that leaves its site with no host in range for 20 minutes (changing-a-cluster.md).

**Trigger.** A host has been revoked, and still has its address in the book. A new sky leaves only that host over a site.

**Harm.** `apply` exits with 0, and the site's clients are told `unreachable`.

**Cause.** By reading: `is_covered` in `admin/src/stranding.rs` asks whether a host has an address, and not `ClusterFile::is_usable`.

**Runs.** It failed in 4 of 4 runs. In the control the revoked host's address is taken out first, and the same change was always refused.

Found by the tester of operators' tools, disks and signals.

    audit/cases/run revoked_host_counts_as_cover

## Fix
`is_covered` asks `ClusterFile::is_usable`, as the other checks of that file do. It costs nothing.
