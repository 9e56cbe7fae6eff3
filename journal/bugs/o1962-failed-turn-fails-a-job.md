Fixed. **O1962: a failed turn could end a running job as *unavailable*, with the false reason that the host needed its memory.** No release had this bug.

Found by a review of the code, and then reproduced.

**Cause.** A failed turn costs the source its copy, and with that its workers. The job is interrupted at the next tick, within 25 ms, and its supervisor reported that as the job's result.
The protocol learns that its workers are gone only with its next copy. If the report came before the fence, which waits for a sync, the result was passed on to the new source and logged.

**Fix.** A worker that has been stopped reports nothing. The next source runs the job.

The first case only made each sync take 40 ms, and passed without the fix: a tiny app's copy was rebuilt in 24 ms, before the fence. It now also holds up the rebuild's reads, as a large state would.

`audit/cases/run O1962`
