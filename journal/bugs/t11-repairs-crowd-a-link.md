Fixed. **T11: after the loss of a host, repairs crowd a thin link, and sessions are refused at their next handover.** The fix of [R6](r6-voter-waits-for-its-base.md) brought this in. Nothing is lost. Successors can still be [late after a loss](t8-late-successors.md).

## How it showed
Found by a tester of an earlier fix.

`statite dry-run --draw 188` has a load of 0.78, and of 0.98 once a host is lost. It now has 9 refusals, the longest for 40 s, and had none at `171906a`. With 12 other seeds it has 6 to 10 each, and had one in all.
Draw 186, at a load of 0.69 after its loss, has refusals with 7 of 12 seeds, and had them with 2.

## Cause
The only spare hosts are across thin links, and every crew's repair starts at once.

1. A donor cut all of its striped bases at once, and they shared the links equally. Each was then up to a minute old on arrival, and needed a delta sync over the same links.
2. A voter whose base was only waiting for others counted as stuck after 30 s. Its replacement's base crossed as well, and then a third.
3. A crew that had lost one voter treated the bases of both hosts that it wanted as repairs.
4. A learner's base that was under way went on when a new source chose another host for the repair, so the state crossed twice.

## Fix
1. A donor cuts the bases that it stripes over the same links one after another, repairs first, as it does those for one receiver.
2. The sky says which bases share their links with other sessions', and the time that those should take is added to the 30 s.
3. Only one host is the replacement. Any other waits for its turn, and is usually seeded from the first.
4. Such a learner gives up its base, and is seeded from the voter afterwards. At first it went on fetching, since a host that is to be invited again is not released. One that must wait now is.
5. Where the booked bases need over 10 s, and over half of the time until the source is out of reach, repairs queue among themselves in the order of other bases. At first a replacement was also invited only in its turn, which caused [T14](t14-queued-repair-has-no-vote.md).
6. A new source keeps the learner whose base has crossed as its successor, so that learner is the replacement ([T6](t6-refused-for-good.md)).
7. A link whose relay is down is used without it, by a donor whose own route to the link's far end or to the receiver crosses it. Relays are asked whether they are up once a link has delivered nothing for 0.7 s.
   A first attempt went by late pieces alone. Draws without a lost host then did worse, probably because a link that was only slow got a second sender.

After the first four, draw 186 had no refusal with eight seeds, though some had late successors. With its links 15% thinner, seeds 1 to 4 had 6, 3, 11 and 2 refusals, two of them for good. They had 0, 0, 4 and 2 with the last two fixes, and none for good. Since T14's fix, seed 1 has 3.
Its load of 0.84 counts the link of the host that was lost. Bases could not use that, and the other two links have two thirds of the room.
With the seventh fix the four seeds have 0, 0, 3 and 0 refusals, where they had 3, 6, 3 and 5, and the longest is 3 s, where it was 17 s. In seed 3 the donor is lost when 368 of 377 MB have crossed.
Two more fixes ended the refusals on all eight seeds. A base whose donor is lost is resumed from another, by the pages that differ. And a follower that is behind across thin links has [a limit on its appends in flight](t6-refused-for-good.md#draw-189-had-passed-by-chance).
The eight passed before the dry run modelled the first of those, but only once timeouts and ticks had changed too, so that may have been chance.

Giving the replacement its vote at once and queueing only its base helps less than queueing both, and made voters wait for up to 46 s. It is done all the same, because of T14.
Putting a late successor's base before repairs did not help, and nor did taking away their priority at the donor.

## Cost
A crew whose repair is queued has two whole copies until its turn, which took over a minute in draw 126. Bookings have a new field, in version 4 of the protocol.
What a learner had of its base is wasted when it gives it up. A voter whose base will never come is replaced later, by the time that the other bases on its links should take. If the first choice of a replacement is silent and the second's links are busy, the second is invited 0.7 s later.
Each donor paces a link without a relay by itself, and each transfer takes 1.4 s to find that the relay is down.

## Tests
`a_base_also_crosses_a_link_whose_relay_is_down`, in `transfer`, fails without the seventh fix.
`audit/cases/run T11`. Draw 188 passes, also with four other seeds. So does draw 186 with thinner links, on eight seeds.
The stories `a_voter_whose_base_waits_behind_other_sessions_is_not_replaced` and `one_lost_voter_lets_only_one_base_jump_the_queue` fail without the second and third fixes, and `a_learner_gives_up_its_base_if_a_voters_must_cross_as_well` and `a_removed_learner_is_released_if_it_must_wait_before_it_is_seeded_again` without the fourth. T6 lists the tests of the last two.

## Attacks
A tester found three holes, each of which could hold up a repair or a successor. They are closed.

- The 30 s did not run at all while other bases were booked. So voters of several sessions that were stuck on one host excused each other for good.
  In `audit/cases/run stuck_voters_excuse_each_other`, four sessions still had two whole copies after 100 s. They now have three after 36 s, and had after 34 s before T11's fix.
  The story is `a_voter_is_replaced_if_the_bases_that_it_waits_behind_never_end`.
- A donor's striped bases all waited for the first, even if its receiver took no pieces or it crossed other links: `a_receiver_whose_disk_hangs_holds_up_no_striped_base_for_another`.
- A learner gave up its base for a voter's that crossed to another plane, and from which it could not be seeded: `a_learner_keeps_its_base_if_a_voters_crosses_to_another_plane`.

The audit's plan `stripes` with seeds 418001 and 418003, which once had waits of 24 s, had nothing wrong or late, and no wait over 2.9 s. Its faults are aimed by the traffic, so they were not the same ones, and the earlier waits remain untraced.

The first of those changes was then attacked on five real hosts, with three sessions whose voter and one of two spares could get no base. All had three whole copies after 37 s. The other two changes were only read, and nothing was found.

The queue of repairs was attacked with real processes. A restart during the wait stranded six of eight sessions, which is [T14](t14-queued-repair-has-no-vote.md).
A hung receiver showed no clear harm from the queue. With one receiver's bulk port cut off, 3 of 8 states had crossed when the plane left, both before and after T14's fix, and 4 with no queue.
With its syncs taking 30 s, four sessions were left behind before T14's fix, and three with no queue. Those two were run once each.
With the seventh fix, a real session of 32 MiB crossed to the next plane with every input and no refusal while a near or a far relay was down. Those links were thin only in the sky's plan, and the tester did not show that a bypass was used. `repairs_on_thinner_links` now demands eight seeds where it had four, which is stricter, and still fails at seed 3.
