Fixed. **H907: A source invites the same few dead hosts for ever, and never comes to a live one.**

**Promise:** Q20 (with a fourth host the crew repairs itself), Q22 (P17, "whichever other satellites are gone"), Q15.

**Trigger:** five or more of the hosts that placement prefers are dead, the lost voter among them. For a recovered crew that has set, it first showed with ten dead hosts in range.

**Harm:** (a) After one voter is lost, the crew stays on two disks although a healthy host is in range, so the next fault stops the session. (b) After a power cut that harms no disk, a crew that has set stays `unconfirmed` and unserved, with a healthy host overhead. Both lasted the 40 s that the script waits. The source's log goes round the same hosts: 2, 3, 4, 11, 5, 2, 3, 4, 11, 5 ...

**Cause:** each silent host costs 0.7 s (`ANSWER_WITHIN`, crates/protocol/src/source/membership.rs:22), and is avoided for only 3 s (`EXCLUDE_FOR`, source/placement.rs:27 and :168). So the first is advised again before the sixth is tried. R225 mentions the 0.7 s, as a delay only.

**Runs:** repair 4 of 4 with ten bystanders (1 of 2 with seven); recovery 4 of 4 with eighteen hosts in range (2 of 4 with twelve, where the cycle sometimes drifts on to the live host). Controls 0 of 5.

**Fix:** a silent host that is not a member is passed over until it accepts or declines an invitation, for a minute at most. That is long enough to try 85 hosts. Exclusion with no end was rejected by reading: a member accepts no invitation, and a host that has set would be invited for ever.

**Cost:** each such host is invited ten times a second for that minute. Each dead host still takes 0.7 s when it is first tried, and a new source tries them again.

Found by the tester of recovery and stations.

## Test
`audit/cases/run dead_hosts_hide_a_live_one`. Line numbers above are those of `193c9407`.
