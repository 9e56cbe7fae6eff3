Fixed. **H1051: A host ignored its container's memory limit under version 1 of control groups.**

Found by a tester, with a mock `/sys/fs/cgroup`: a limit of 48 MiB did not decline a session of 64 MiB. No real control group was tried.

**Cause.** `crates/host/src/machine.rs` read only `memory.max`.

**Fix.** It also reads `memory.limit_in_bytes`, of the process's group and of those above it. It costs nothing.

## Test
`a_containers_limit_is_found_under_either_version_of_control_groups`, in that file.
