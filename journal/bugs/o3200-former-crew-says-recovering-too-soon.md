Open. **O3200: a former crew that is started on old disks tells a client `recovering` at once, although the session has gone on elsewhere.** Nothing is lost, and the client keeps trying.

- **Trigger.** All three founders start on backups, while the real crew is not serving that client. In the seed it was waiting for an operator.
- **Cause.** `Recovery::is_needed` allows time for silent *voters* to answer. Here all three have answered each other, and the census of the other hosts is 100 ms old.
- **Suggested fix.** Allow the same time while the census has silent hosts. After a power cut with a dead host, clients would then hear `recovering` half a second later. A model tried it, and the story still failed. By reading, the founders re-form their crew once the census has lasted 200 ms (`CENSUS_WITHIN`), and their source then says `recovering` (`source/recovered_log.rs`). So both places must wait.

Found by the simulator, with `statite sim --seed 1522` at `4770087c`. Later changes have redrawn that seed.
The story `a_former_crew_tells_no_client_of_a_recovery_before_other_hosts_could_answer` is expected to fail.
