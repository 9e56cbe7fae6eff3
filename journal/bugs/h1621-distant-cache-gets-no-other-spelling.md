Fixed. **H1621: behind a slow cache that ignores queries, a plain power cut is still `disputed`.**

- **Promise.** docs/outside-service.md: the host then asks with some of the path's letters percent-encoded. That form of H918 is claimed fixed.
- **Trigger.** A power cut, and a cache that ignores queries and answers in 500 ms. At 300 ms the case passes.
- **Harm.** A session with whole disks is stopped.
- **Cause.** `ServiceClient::call` gives all requests of `uncached::position` one lease of at most 350 ms. The query uses that up, so no other spelling is sent.
- **Runs.** Every run.

Found by the tester of the fixes to apps and effects.

    audit/cases/run distant_cache_gets_no_other_spelling

## Fix
That of [R1620](r1620-late-spelling-loses-a-rollbacks-proof.md): each request is a call of its own, so it has its own lease.
