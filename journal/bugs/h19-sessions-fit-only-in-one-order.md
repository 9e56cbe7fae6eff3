Fixed. **H19: sessions that hosts had served together did not all come back after a power cut.** The largest was refused memory on every host, for good. [H3's fix](h3-memory-limit-only-at-admission.md) brought this in.

## How it showed
Found by a tester of the core.

`audit/cases/apps/sessions_fit_only_in_one_order.py` grows one session to 100 MiB on hosts of 256, adds sessions of 12 MiB, and restarts every host.

## Cause
Each copy left room to cut a base from itself, and not from the others. So a large copy fitted before small ones, and not after them.

## Fix
Loading, growth and admission all leave room to cut the largest copy, which does not depend on the order. That also keeps a host within its limit while it cuts that copy.

That alone failed. `session create` declared no memory, so hosts admitted sessions that they could not build, and after the restart those took the room. It now declares the module's initial memory.

A tester of that fix found another route. After the restart, a session that was back sooner grew into the room of one that had yet to load. A member now stores its session's size with its record of commits.
New growth and admission leave that much room, whether or not the copy is there yet. No room is kept for a session that could never fit.

That left a power cut within about a second of the growth, before the size is stored, and a host that comes back from the cut with an empty disk. Every host then has more state than fits.
But a session needs only one copy to be served, and a follower without one keeps its log, its base and its vote. So a host whose source has had no memory for 3 s now makes room (`protocol/src/node/memory.rs`).
It first moves away other sessions' sources that are in the way, and then drops the copies of followers whose sources are hot. It drops none unless that is enough. After 15 s a follower's host drops such copies too.

In that second, sessions with different sources could still each grow until no host had room for one more copy. So a larger size is now written at once, ahead of the entry that grew the state.
The source does so itself, and sends its followers a directive before the entry. A follower that loses the directive has the next one 45 ms later. One host that keeps the room is enough to serve the session.

Having a majority grant memory before each turn that takes it was not tried. Hosts that together have less memory than their sessions' states are overloaded, and the last to load waits for room.

## Cost
A session whose follower has given up its copy has one standby fewer, until that member is replaced. A move that makes room is reported as an operator's.
Each batch that grows a state writes the metadata and sends a round of directives.
One more field in a replica's metadata, and one in a directive. A host with fewer than about four large sessions admits less. In the case, four small sessions fit where eight were admitted.

## Tests
The first case, which failed with "the host cannot spare 100 MiB". It first demanded that all eight small sessions were admitted, and now creates them for as long as they are. `whether_copies_fit_does_not_depend_on_their_order` has the rule.
Two unit tests of admission expected hosts to take sessions that left no room for that cut, and now expect them to decline.
`audit/cases/apps/growth_takes_anothers_room.py` has the second route. Without the fix `after_a_power_cut` was not served in 120 s, nor were `just_after_its_growth` and `with_one_disk_emptied` without the making of room.
Those two now wait as long as the first, and demand that the other session is still served. `on_the_host_that_serves_the_other` needs a move, and `while_every_host_fills_with_a_source` has the last route, as has the story `every_disk_that_has_a_turn_knows_how_far_that_grew_the_state`.
That case first raced a replay, passed on a quieter machine, and was made to decide nothing. Another engineer found that **not as strict**: a fix, or a different failure, would have gone unnoticed.
It no longer races the replay. The large session's bundle is withheld until the others have grown, and the set-up starts afresh if a host stored its size before the cut. It failed in 5 runs of 5 on a busy machine.
But in a run of CI it then passed three times running, and was again made to decide nothing (`a70bb72b`). An engineer who did not make that change found it **not as strict**, for the same reason.
The set-up was satisfied once every host held 90 MiB, which is also so if one growth has reached all hosts before the others began. There is room then: with half a second between the growths, that case passed.
Now each turn goes on for a while after it has grown, and the set-up starts afresh unless all three were answered and have sources on different hosts. It failed in 10 runs of 10, on a busy machine.
Since the last fix the others are refused their growth, so the case no longer starts afresh until they get it.
`only_as_many_copies_go_as_must_and_only_if_that_is_enough` has the choice.

## Attacks
Growth just after a restart broke the first fix, as above. An emptied disk broke the second. A host that was down while a large session closed did not go on keeping room for it. Every host holds a closed session's memory for about 10 s, as it did before.
A tester found the case with the withheld bundle stricter than the advisory one, and it failed as marked.
Another found the expected failure stricter than the advisory mark, with the same demand. It failed as marked on a busy machine.
