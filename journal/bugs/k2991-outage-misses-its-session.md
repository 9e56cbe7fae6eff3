Fixed. **K2991: the lab could say that a machine's outage hit no session, although the machine held a source.** The report then judged no time to resume.

Found by CI, in one run of `a_machine_that_dies_takes_its_hosts_with_it_and_no_more`.

- **Cause,** by reading, since that run kept no logs. The lab dates an outage from the machine's last packet, but looked at the crews 200 to 250 ms later. An election takes about 100 ms, and a crew with a hot learner then drops the dead host at once.
- **Fix.** The lab keeps the last second of crews, and uses those from before the silence. The test is unchanged.
- **Cost.** In a run on several machines, each ground machine lists its sessions' crews 20 times a second.

The unit test is in `crates/lab/src/faults/outage.rs`.
