Fixed. **H1: one module took down every host that compiled it**, again after each restart, with all of their other sessions.

## How it showed
Found by the independent review of `171906a`.

`module_aborts_hosts.py` has 70,000 globals, on which Cranelift panics. `compiling_exhausts_hosts.py` has 10,000 locals across 45,000 blocks, for which it needs gigabytes. A third case
needs no compiler: calls that each return 1,000 values make the validator's stack grow by 2,000 bytes for each byte of code.

## Cause
Modules were validated and compiled in the host's process, with no limit on memory or time, and a release build aborts on a panic.

## Fix
Both now happen in a child process (`membrane/src/load/compiler.rs`), and the host loads the code that it sends back. A thread in the child ends it at a limit on resident memory or on processor time, or when its parent has gone.

- The child is the running program, started from `/proc/thread-self/exe`, which still works once the file has been replaced. It becomes a compiler before `main`, so test programs need nothing.
  Under qemu that path is the emulator, which is started with its own arguments.
- `check`, `deploy`, and `session create`, `upgrade` and `restore` compile on all three engines first, and refuse with the reason. Hosts have wider limits, so that a slow one does not refuse what was admitted.
- A host that fails all the same writes the reason beside its bases, and waits 10 minutes, even across restarts. If the child was killed, or had no memory, it waits 1 s. Each failure doubles the wait, so nothing is refused for good.

The largest example, `apps/solver`, took 47 s of processor time for all three engines together and 253 MiB, in a debug build on a busy machine. Each engine is allowed 140 s for it.
`statite check` was also run under `qemu-x86_64`, and from a deleted file. It has not been run on ARM64.

A plain `fork` was not used: another thread may hold a lock that the compiler needs, and every app's memory would become copy-on-write.

## Cost
Each load starts two processes. The first command that sees a module compiles it three times, and the verdict is cached. A compiler's memory, up to 1,280 MiB, is outside the host's own limit, but the kernel is asked to kill it first.

## Tests
`membrane/tests/compiling.rs`: a panic, memory, time, the validator, and a refusal across restarts. `a_module_that_crashes_the_compiler_stops_no_host_and_is_not_compiled_again_after_a_restart`, in `host/tests/containment.rs`,
serves another session throughout. Both scripts now print that the module is refused.

## Attacks
Both first scripts were run on a release build, which aborts on a panic, and the first with `upgrade` too. Each module was refused before it reached a host, so a host's own refusal has been seen only in a debug build.
The case still fails on the unfixed build. With an empty cache and a load average over 100 on 32 cores, a first `statite check` of a JavaScript app took 12 s and a second 0.2 s, `statite dev` then served in 4 s, and the demo ended in 57 s.
No good module was refused. The solver was not tried, nor many compilers at once, whose memory nothing bounds together.
With the child's limit on memory raised to 6,000 MiB, the validator's test fails. The compiler's test does not, since its module passes that limit too.
