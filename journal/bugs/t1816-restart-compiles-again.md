Fixed. **T1816: Every restart of a host compiled its apps again.**

**Trigger.** All hosts of a session with a large module restart.

**Harm.** A JavaScript session reopened after 3.5 s on free cores, and after 8 to 11 s on busy ones. Nothing was lost.

**Cause.** Compiled code was kept only in the process's memory.

**Fix.** A host [keeps the code of a large module](../compiling-ahead.md) beside its bundle. It compiles again if that file is damaged, or was made by another host, build or engine, or for another app.

## Test
`audit/cases/run T1816`, and `only_a_hosts_own_whole_code_is_taken_from_its_disk` in `crates/membrane/tests/compiling.rs`.
