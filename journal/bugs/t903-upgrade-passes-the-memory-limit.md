Fixed. **T903: An upgrade takes all three hosts of a crew far past their memory limit.**

**Promise:** Q44 ("A host stays within its memory limit"). docs/resources.md names only donors' kept cuts as uncharged.
journal/upgrading-an-app.md admits that admission does not count what *the source* needs; no user page or known bug has it.

**Trigger.** No fault. `session upgrade` of an app of 200 MiB that exports its data, on hosts with `memory_mib = 420`.

**Harm.** Peak resident memory is 834 MiB on the source and 633 MiB on each follower (434 at most in the control). With no
limit set, the limit is the container's or the machine's, so such a host would be killed with all its other sessions, and
the command repeats the upgrade to the next source. I measured the peak only, and did not run under a control group.

**Cause.** `crates/membrane/src/wasm/upgrade.rs:35` reserves only the new memory's size, *in place of* the old charge, which
is a no-op (`host/src/copy/memory.rs:43`). The old memory, its duplicate (`upgrade.rs:46`), the exported data
(`membrane.rs:226`) and the new memory are all held at once: four times the state, and three times on followers.

**Runs.** 3 of 3. Control (a drain): 3 of 3 pass.

**Fix.** The duplicate and the exported data are charged until the upgrade ends, and it fails with the reason if they do not fit.
The instance that exported is freed before the import, so the source holds three times the state and a follower twice.

A follower may use the room that is kept for cutting a base, or a committed upgrade might never be replayed. So it can still pass
its limit by the size of one cut, if it is making one at that moment.

**Cost.** An upgrade that used to pass the limit unharmed is now refused. An app that exports all its memory needs a limit of four times that.

Found by the tester of storage and replay.

## Test
`audit/cases/run upgrade_passes_the_memory_limit`. Line numbers above are those of `193c9407`.
