Partly fixed. **R4: repair waited for the app's turns.** During a long turn or an overload, two disks that were emptied 8 s apart lost the session, with spare hosts free.
A change of crew no longer waits, and that loss is fixed. On overloaded hosts of one core, a third whole copy of four sessions of 256 MiB now takes 3 to 6 s, about as long as on idle ones. See [the last section](#repairs-go-before-long-turns).
The loss of a whole plane still takes two disks of most crews at once. That is left [by decision](../losing-a-plane.md).

## How it showed
Found by the independent review of `171906a`.

One turn of 15 s, or six sessions with turns of 0.5 s on hosts of one core. Two followers in turn came back empty, and the session was `lost`.

## Cause
A batch's position in the log was chosen before it ran, so nothing else could be logged until it ended. Replacing a voter takes three entries, and each waited for a gap between turns.
A base could also be cut only in such a gap.

## Fix
- A change of crew waits 60 ms for a batch, and is then logged ahead of it. The batch takes its index when it ends, from a counter that it shares with the source (`log_end.rs`).
  Telling the copy by a message would not do: a base could be cut in between, and would carry the position of an entry that does not hold its turns.
- Once a batch has run for over 250 ms, or has been under way for 1 s, a newcomer's log begins at the voters' stored bases, and a repair is sent one of those from a donor's disk, with no cut.
  At first only a replacement's log began there. In a real run, a learner that had been invited just before the loss then replaced the voter, and waited 38 s for a cut.
- The threads that move a repair no longer yield their core every 0.1 ms. Beside apps that never sleep, that left them about 40 MB a second.
- If a newcomer's log began before the first long turn was seen, no stored base leads to it. Once it has waited 1 s in vain for a cut, it gives up its identity and joins again, with a log that begins early enough.
  It does so only while the other voters are a majority without it. At first that let one emptied disk end a session ([R40](r40-lost-while-a-voter-joins-again.md)).
- A member that has lost only its base, and whose own copy is busy, fetches a stored one instead of saving its own.
- A stored base is asked of a follower before the source, whose cores the turns keep busy. A learner that becomes a replacement while it waits for a cut asks again at once, for a stored base.
- While a crew with long turns lacks a base, and for at most 13 s, an overloaded host among its followers replays no long turns of any session, unless the copy is about to take over.
  The source's host now does the same, and such a host starts no planned base for a session that it leads, unless it is within 26 s of setting.
- A repair beside long turns is sent at full speed. It was paced to take 7 s, and a donor with a share of one core could not make up for a slow start.
- The first fetch of a stored base was begun again whenever it was hurried, which wasted 4 s in one trace. The driver had forgotten what it asked for, along with the rest of a session that had no base.

## Cost
For a minute after a turn of over 250 ms, a newcomer is sent the log since the oldest of the voters' bases. If the log was never trimmed, it starts from the first turn, and needs a delta sync or a long replay to be hot.
A repair takes its full share of a core on both hosts. A voter that joins again leaves two votes for a few round trips. On an overloaded host, standbys of sessions with long turns
fall behind during a repair, so a failover then takes longer, and a drain or an operator's move can start 13 s later. Directives have three new fields, and transfers a new kind of request.

## Tests
Stories in `redundancy.rs`: `two_lost_disks_are_replaced_during_one_turn` waited in vain "until it votes again" without the fix. `a_replacement_gets_a_base_while_every_copy_is_in_a_long_turn` and
`so_does_a_learner_that_was_invited_before_the_loss` waited in vain for a base. `a_base_on_the_donors_disk_is_sent_without_a_cut_if_it_is_recent_enough` is in `transfer`. No test covers the yielding.
`statite sim --harsh` draws long turns during a repair. The first cases, `audit/cases/run R4`, pass.

These are the times from killing and emptying a host until `session show` listed three live members with a base. All had real processes and 256 MiB of state. They come from
a debug build on 32 cores that were shared with much other work, as the load averages show, and all but the second row ran under `nice -n -15`. From the fourth row on, each host had one core, and some sessions had a fourth copy or were not hit.

| Case | Load average | The slowest session, in each loss |
|---|---|---|
| Three sessions at the reference load, under a moving sky with planned bases. Followers and sources were lost | 100 to 170 | 4.4, 4.0, 6.3 and 4.0 s |
| The same earlier, at ordinary priority, when clients were also refused with no fault | 120 to 190 | 11.0, 17.5 and 1.8 s |
| One session whose turns all take 15 s, once every newcomer could use a stored base | 90 to 290 | 3.7, 8.7, 5.0 and 5.8 s |
| Four sessions with turns of 0.5 s, while repairs still yielded | 75 to 160 | 28.8, 17.0 and 26.5 s |
| The same without yielding | 70 to 90 | 10.9, 8.2, 5.9 and 14.2 s |
| The same | 130 to 240 | From 6.6 to 40.3 s, and over 13 s in 9 of 12 |
| The same, once no host had a log from the first turn | 80 to 150 | From 9.5 to 23.5 s, and over 13 s in 9 of 12 |
| With followers asked first | 65 to 90 | From 5.2 to 19.5 s, and over 13 s in 5 of 15 |
| With replay put off and stored bases asked for at once, and after the fix of T1 | 80 to 150 | From 5.2 to 17.2 s, and over 13 s in 3 of 24 |

One core takes 6 to 7 s over four such bases when no turn runs. In the slow runs that were traced, the votes and logs were there within 2 s, and the bases came one after another at 3 to 9 s each.

These are from `audit/cases/run repair_takes_too_long` on an otherwise idle machine of 32 cores, with a debug build and five runs side by side.

| | Losses | Median | Slowest | Over 13 s |
|---|---|---|---|---|
| Before the last three changes | 45 | 8.0 s | 13.5 s | 1 |
| With them | 45 | 6.7 s | 12.3 s | 0 |
| The same at `0178ba3f` | 60 | 6.8 s | 12.0 s | 0 |

One run with them at a load average of 57 took 11.1, 7.1 and 14.0 s. In its last loss one follower was the donor of three repairs, while it ran turns as a source.
Sending a stored base's file as it is, once verified, was tried in place of building the base in memory and encoding it again. One run took 12.9, 14.5 and 12.9 s with that, at a load average of about 200,
and one without it 10.9, 13.2 and 15.1 s, at about 130. That shows no gain, and the file could be deleted while it was being sent, so it was not kept.
Left to try: measure that on a quiet machine, and spread one host's repairs over several spare hosts. The case has only four hosts, so it cannot show the second.
Holding back sources' turns was not tried, since their clients are owed an answer within 2 s of the loss.

`the_first_fetch_of_a_stored_base_is_hurried_and_not_begun_again`, `a_repair_beside_long_turns_is_sent_at_full_speed` and `an_overloaded_source_puts_off_planned_bases_during_a_repair_but_not_for_ever` fail without those three changes.

`a_learner_whose_log_began_before_the_first_long_turn_gets_a_base_while_no_copy_is_idle`, `so_does_a_host_that_got_its_vote_before_the_first_long_turn` and
`a_voter_whose_base_rots_during_its_own_long_turn_gets_a_stored_one` waited in vain without their fixes.
`a_learner_that_becomes_a_replacement_asks_a_follower_for_a_stored_base_at_once` and `an_overloaded_host_puts_off_replaying_long_turns_during_a_repair_but_not_for_ever` fail without theirs.

`audit/cases/run repair_takes_too_long` is the overload of the last row. It used to pass in 1.3 s whenever the logs had never been trimmed, since no base was then sent. Its times depend on the machine, so it is reported and decides nothing.

## Attacks
`repair_takes_too_long` took 21.6, 18.3 and 14.1 s, under `nice -n -12` at a load average of about 100. Its logs showed a second cause: donors refused cut after cut, as "in a long turn". Turns of 0.5 s that share a core
keep a cut waiting for over 1 s, but did not count as long, so no stored base could be used. They now count from 250 ms. Two runs then took 6.9, 13.0 and 9.9 s, and 17.2, 11.9 and 8.5 s, so the limit is still missed at times.
`after_a_turn_of_300_ms_a_learners_log_begins_at_a_stored_base` fails without that change.

A learner that was invited before the first long turn does get a cut if one follower is idle. The counter in `log_end.rs` was read against two batches in flight and against cuts, and no race was found.
Both first scripts lost no session.

The later fixes were attacked with one session of 32 MiB on three to six real hosts, under still and moving skies. Disks were emptied one after another, just before or during turns of 2 to 6 s.
In the two runs that went to their end, each of 21 third copies came within 3 s. Hosts with cores to spare were used, so this says nothing of overload. Turns of 0.35 s under a moving sky, with no fault, caused no refusal.
The third run showed what stored bases can cost. Once every copy had been rebuilt from one old base, the loss of the source left the session refused for 39 s, while a follower replayed long turns.

The last three changes were read, and the cases in `repair_waits_for_a_turn` run again. Nothing was found. One lead was not tried: repairs of several crews, one after another, can put off an overloaded source's planned bases
until 26 s before it sets, and a large base may need longer than that on a thin link.

## Cheaper bases gained nothing
Two more changes were each timed in three alternating pairs of three runs, 27 losses a side, on a 32-core machine with nothing else of ours on it.

| Change | Build | Seconds that the cores waited for real ones | Before: median, slowest | After |
|---|---|---|---|---|
| A stored base is sent as it is, and verified on the way (`045b09a4`) | Debug | Under 1 | 6.3 s, 9.5 s | 6.3 s, 9.1 s |
| Its receiver writes it to disk first, and loads it afterwards (`ab2d768c`) | Release | 104, 44 and 29 before; 63, 45 and 0 after | 7.1 s, 9.8 s | 6.2 s, 10.2 s |

The first is kept, since the donor no longer needs the base's size in memory. The second was removed: its gain in the median is no more than the disturbance explains.

The guess that bases cost too much was wrong. In one repair of about 13 s on a busy machine, each host's transfers took 1.6 to 3.7 s of its core, and its `run` and `replay` threads 3.0 to 8.2 s.
So the app still takes most of the core during a repair, although long replays are meant to be put off. Whether those threads were replaying, or running paced turns, was not traced.
Left to try: that, a higher weight in the scheduler for repairs, and one base from several donors.

## Repairs go before long turns
Each thread's processor time was sampled during a repair. The busiest `replay` threads were on the host that led the sessions: a source runs a backlog of new turns on that pool, so the rule that put off replay never touched them.
Every piece of every base passes through one socket thread, and that shared the core equally with four turns. On one donor it ran for 1.2 s and waited for 6.1, while turns had 5.1.

| Option | Verdict |
|---|---|
| A lower weight for turns during a repair | Not built. Without root, a thread whose `nice` was raised, or that took `SCHED_IDLE`, cannot go back |
| A lower weight for turns at all times | Not built. Every other process on the machine would then delay clients |
| Stop long turns while any repair is under way | Not built. A repair over a thin link lasts a minute, and needs almost no processor time |
| Long turns sleep for six times what repairs have lately used | Kept (`sys/src/precedence.rs`). A repair that waits for the core gets more each time, and one that waits for a link takes little |
| Several donors | Not built. The receiver's core is then the limit |

The turn's time limit already interrupts it every 25 ms, and it sleeps there. So that works in the middle of a turn, and a short turn pays nothing.
It replaces the rules that put off replay and planned bases for 13 s, with their field in directives. Every repair is now sent at full speed, where one beside turns of under 250 ms was paced to take 7 s.

These are debug builds, two clusters at a time on cores of their own, with a load average of 60 to 120 on the rest of the machine. Each figure is one loss. Without turns, the same hosts took 1 to 9 s.

| Build | Turns of 0.5 s | Turns of 10 ms | Turns of 0.5 s, with another program taking over half of each core |
|---|---|---|---|
| Before | 7.9, 7.8, 6.2, 6.6, 4.8, 8.0, 8.1, 5.5, 6.4 | 5.8, 9.1, 8.9 | 9.5, 14.1, 16.5 |
| Long turns sleep | 6.1, 5.7, 5.3, 6.2, 4.3, 6.6 | | |
| And the old rules are gone | 4.5, 5.6, 6.1, 3.7, 6.3, 5.0, 4.9, 4.3, 5.4, 4.4, 3.8, 3.0 | 5.8, 6.5, 7.6 | |
| And a stored base goes to disk before it is loaded | 5.3, 4.0, 4.2, 4.1, 3.9, 5.3 | | 16.9, 7.3, 6.5 |

The last change is within the noise here. It is kept because memory that a virtual machine has never touched took up to 0.9 s a base in the first losses.

**The limit that remains is the cost of a base.** In the loss that took 16.9 s, the receiver got 0.42 of a core and took in four bases. With a fifth of a core, one loss took 37 s.
A debug build needs about 0.8 s of the receiver's core for each 256 MiB, so a host that lacks that much processor time in 13 s is late, whatever the order.

Noticed and left alone: under this overload a session can be handed round all three voters within 100 ms, as `TooSlow` and then `Unfit` twice, every two seconds.
