Fixed. **T2: many donors flooded a link, and repair made it worse.** Sessions were refused with no fault at a load of 0.27.

## How it showed
Found by the independent review of `171906a`.

32 small sessions in 16 cells cross one link with time to spare. Their donors start together and keep its queue full. Members beyond the link are
passed over as silent, and are seeded again over the same link. It resembles the fleet's four refusals.

## Cause
1. A donor that started when the queue was already full took that delay for its baseline, and never backed off.
2. Each piece went in a burst at 30% of the link, whatever the donor's share. Four at once fill a link.
3. Probes went only with pieces, so a donor on a thin link needed seconds to notice a queue. Those that were behind kept 4% each, which 32 donors cannot have.
4. A learner that was new, behind or stalled was sent its entries directly, although they were to be relayed. So a full link got a second copy of each log.

## Fix
1. For its first second a sender measures from the sky's light time plus 4 ms. If the delay outlasts that second of backing off, it is the path's own.
2. Only a piece that takes the link under 2 ms goes in a burst, and a shipment's last.
3. Probes have a timer ([T1](t1-jitter-starves-bases.md)), and every sender can go down to 1%.
4. A learner's entries take the advised path from the first, unless the crew lacks a voter. It is not sent them directly while the member that relays lacks them too.

The first three ended the refusals. But a real run still dropped 88,301 packets, with every donor at its floor, and had a late successor. With the fourth it dropped 1,619 and had none.

Voters still fall back to the direct path as before. Making them wait too was tried. It raised the wait after the loss of a relaying voter to 137 ms, and lost simulator seed 934.
Giving learners 4 s before they count as silent made the drawn scenarios worse.

## Cost
On a path that is more than 5 ms longer than the sky says, a new sender goes down to 1% for a second, and needs about three more to get back.
A learner whose advised path is broken gets its first entries 400 ms later.

## Tests
`audit/cases/run donors_flood_a_link`: `dry_runs` has four seeds and four sizes, and passes. It failed before. `real` decides nothing, since it depends on how busy the machine is.

| Cause | Fails without its fix |
|---|---|
| 1 | `a_new_sender_takes_a_long_delay_for_a_queue_until_backing_off_has_not_helped` |
| 2, 3 | `on_a_thin_link_pieces_go_at_the_throttles_pace_and_probes_go_between_them`, `many_donors_that_are_behind_do_not_fill_the_queue` |
| 4 | The stories `a_new_learner_is_sent_its_entries_by_the_advised_path_from_the_first` and `a_learner_is_not_sent_a_second_copy_of_entries_that_have_yet_to_reach_the_member_that_relays` |

## Attacks
A tester read the changes for ways to lose or repeat a piece or an entry, and found none. The first second runs from the request, so a donor whose first piece leaves later still takes a full queue for its baseline. That was not tried.
`plane-pass.toml` with a tenth of its sessions lost and repeated nothing in two runs. It had refusals, but the lab's relay was over 0.7 s late in both, so they say nothing.
