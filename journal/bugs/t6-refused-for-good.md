Open. **T6: sessions are refused for good, with their state out of reach.** In some drawn skies a session never reopens, and in others overload is not
contained. Most of it is fixed, and what is left needs a load above 1, or second copies of logs on links that are nearly full.

## How it showed
Found by the independent review of `171906a`.

With `statite dry-run --draw N` at `171906a`:

| Draw | Load | Refused for good | Of those, out of reach | State never refused |
|---|---|---|---|---|
| 30 | 1.75 | 0 | 0 | 40% |
| 69 | 1.40 | 0 | 0 | 17% |
| 77 | 1.20 | 2 | 1 | 33% |
| 100 | 0.90 | 1 | 0 | 27% |
| 165 | 0.89 | 2 | 1 | 35% |
| 180 | 0.48 | 0 | 0 | 87% |
| 189 | 1.17 | 11 | 10 | 20% |

## Cause
In draws 69, 77, 100 and 189, one session's log takes a third to two thirds of a link. Once two met, members were passed over as silent and seeded again, and the links never recovered.

1. A source announced its log to the other sites only while it had a base to send. After that its link looked empty, and other logs were sent over it.
2. Which member across a link fed the other depended on who was hot at that moment. Each change reordered the entries, and the source sent them again.
3. The link of a host that was down looked emptiest, so logs were sent over it. They stalled, and fell back on a link on which they were not booked.
4. Learners were sent second copies of the log ([T2](t2-donors-flood-a-link.md)), and repairs crowded the links ([T11](t11-repairs-crowd-a-link.md)).
5. In draw 180 the only standby was replaced 45 s before it would be out of reach, by a host that had not yet risen. The source was then lost.

6. In draws 165 and 126 the whole state was on one voter of the new plane, which was still replaying. A second was to be seeded from it once it was hot, so the majority flew out of reach with the old plane.
7. After the loss of a host, every crew's log and base crossed at once, and in draw 126 no session was saved ([T11](t11-repairs-crowd-a-link.md)).
8. In draw 61 one copy's delta syncs, which are not booked, shared the links for 38 s while bases were late.
9. State crossed twice. A new source chose a nearer successor than the learner that had its base. Or a donor on the old plane was asked, because the near one lagged for a moment.

10. In draw 2100 one session's log is wider than any link, and cannot be split over them. Its learner fell 10 s behind, and the end of the log flew out of reach with the source.
11. In that draw and in draw 30, a successor with such a log took over while most voters were still across the links. Its clients' backlog filled them, and it was deposed.

**Still open:**

- The load assumes that a log can be split. In draw 30 all sessions whose logs fit are served, and they hold 40% of the state where just over 40% is asked. Draw 2100 is refused for 11 s at a load of 0.87.
- A voter that is fed by the other is sent a second copy of the log for 2 s once it has stalled for 45 ms. If a full link was the cause, that fills more links, and other sessions then do the same.
  Draw 100, at a load of 0.90, had 10 refusals in that way, one of them for good, in a build that only sent a few more probes. With four other seeds that build had none, and the present one has none with the draw's own.
  It began with a detour that was given up and taken again twice. Keeping the detour left 8 refusals, and was not kept. Left to try: tell a queue from a lost relay before the second copy is sent.

## Fix
The eleven causes are fixed. A log is announced for as long as it crosses parallel links. The successor feeds the other members on its side. No detour ends at a host that is avoided. A hot standby is kept until another is in range.

Once most voters are 8 s from being out of reach and a host that stays has a base, they are replaced as lost ones are, by hosts that need be neither hot nor seeded. Those take their bases from that host later.
No delta sync starts over a link on which a base is late. The member that is being seeded across thin links stays the successor, and once it is hot only a repair may use a donor on the other side.

Treating the old source's learner as the last advised successor was not enough, since a longer hop outweighed that.

A source now stops its turns, and refuses its clients as `overloaded`, when its successor's log needs all but 3 s of the time until it is out of reach (`source/stranding.rs`). That alone led to the eleventh cause.
So a source that runs no turns moves the majority before it fences, if it is about to be out of reach or no link could carry its log.

## Cost
A process goes on sending its bookings to the near ends of parallel links, every 0.4 s. A standby on a plane that is leaving is replaced later.
A crew whose majority has moved in this way has one whole copy within reach until that copy is hot. A copy that may not make a delta sync is hot later, and in draw 126 one was refused for that. A successor may be a longer hop away.
A session whose log does not fit is refused before its source sets. A source that has set and is about to be out of reach fences a few round trips later.

## Tests
`audit/cases/run T6`. `served_throughout` has draws 77, 100 and 180, and failed before. So did `refused_for_good`, on draw 165. So did `log_fills_a_link` and `log_fills_a_link_to_a_plane_that_stays_within_reach`, on draws 2100 and 30.
`not_contained` is expected to fail, on draw 30. No test shows the second copies, since no draw does so reliably.

| Cause | Fails without its fix |
|---|---|
| 1 | `a_log_is_still_announced_to_those_who_share_its_links_once_its_bases_have_crossed` |
| 2 | `the_member_that_feeds_another_does_not_change_when_it_lags_for_a_moment` |
| 3 | `no_log_is_sent_over_the_link_of_a_host_that_is_down` |
| 5 | Draw 180 |
| 6 | `a_majority_moves_to_where_the_state_is_before_the_old_hosts_fly_out_of_reach` |
| 7 | `repairs_take_turns_ahead_of_planned_bases_if_the_state_may_be_stranded`, `a_repair_waits_behind_other_repairs_for_as_long_as_they_should_take` |
| 8 | `no_delta_sync_crosses_links_on_which_a_base_is_late` |
| 9 | `a_new_source_keeps_the_successor_whose_base_has_crossed`, `no_donor_across_thin_links_is_offered_while_a_near_one_is_hot`, `only_a_repair_uses_a_donor_that_the_advice_leaves_out` |

| Draw | Load | Refused for good, before and after fixes 6 to 9 | State never refused | Contained now |
|---|---|---|---|---|
| 165 | 1.41 | 5, 0 | 8%, 100% | Yes |
| 126 | 1.52 | 12, 4 | 0%, 53% | Yes, though not with one of two other seeds |
| 61 | 1.20 | 0, 0 | 51%, 62% | Yes |
| 1118 | 1.69 | 5, 2 | 5%, 20% | No. It kept 82% until unrelated changes shuffled it. Its logs fill links |
| 30 | 1.75 | 2, 2 | 40%, 40% | No |
| 2086 | 2.23 | 4, 3 | 24%, 24% | No |
| 2100 | 0.87 | 1, 1 | 68%, 68% | No |

After the first five fixes, those of draws 0 to 199 with a load up to 1 refuse no session, where they refused 18. Overload is not contained in 4, which are 30, 61, 126 and 165, where it was not in 13.
Of draws 1000 to 1199, which were not looked at while fixing it, none with a load up to 1 has a refusal or a late successor, and one above 1 is not contained.

Draws 2000 to 2199 were run with fixes 6 to 9, at a stage when a repair's base also queued where nothing would be stranded. Of the 134 with a load up to 1, only draw 2100 had a refusal or a late successor. Of the 66 above 1,
only draw 2086 was not contained, and six had a session refused for good, all at loads over 1.5. Dry runs of `slow-sky`, `crossing-faults` and `sparse-shell` still had no refusal, and `overload` was still contained.
Those figures are from before the fix of [T14](t14-queued-repair-has-no-vote.md). With it, draw 165 still has no session refused for good, but only 46% of its state is never refused, and draw 126 has 11 refused for good.
With fixes 10 and 11 and [T11](t11-repairs-crowd-a-link.md)'s seventh, draws 30 and 2100 have none refused for good, and draw 126 has 2.

One run of a draw says little, since any change to the protocol shuffles it. With their own seeds and four others, draws 77, 100 and 180 have no refusal. Draw 69 is contained with all five, and draw 189 with four.

## Attacks
A tester read the changes, and ran the audit's plan `stripes` twice with nothing wrong or late. What was found is in [T11](t11-repairs-crowd-a-link.md).

The sixth fix was attacked on six real hosts, with one session of 8 MiB whose base could reach only one host of the new plane until the old one had gone. A host without a base got its vote in time in all six runs.
Five seconds before the old plane left, the host with the base was restarted or emptied, the last old voter was killed or emptied, or the voter without a base was killed. Each time the session reopened on the new plane with every input.
The host with the base was already the source in those runs, so one that is still replaying is covered only by the story. The seventh fix caused [T14](t14-queued-repair-has-no-vote.md). The eighth and ninth were only read.
A tester broke the tenth on real hosts with wide links: one cut or pause of the successor for 1.1 to 2.5 s made a source in range refuse its client as `overloaded` until the planned handover, 23 to 30 s later. The build before served throughout. That is [T16](t16-short-fault-stops-a-source.md), which is fixed. The eleventh was only read.

## Draw 189 had passed by chance
It began to fail when the stations' messages changed after `662efd6b`. With ten seeds, it stranded sessions on four after that change, and on two before it.

Learners beyond a full link fall silent for over a second, and are dropped when their bases have nearly arrived. Each replacement needs the log and a base again. In the end the source sets with no hot voter in range, and then flies out of reach.

Waiting longer for followers was tried on those four seeds, and not kept. These are the sessions that were refused for good:

| Wait | 189 | 3 | 6 | 9 |
|---|---|---|---|---|
| 1 s, as it is | 1 | 1 | 10 | 2 |
| Doubled for newcomers, from the second lost follower on | 1 | 0 | 9 | 2 |
| Doubled for all, from the first | 0 | 1 | 9 | 2 |
| 4 s for learners | 1 | 2 | 3 | 7 |
| The last two, and longer with the round trip | 2 | 1 | 3 | 2 |

The silences came from Raft, which sends a follower's whole backlog at once, with heartbeats behind it. A follower that is behind across thin links now has only a round trip and 100 ms of the link's bytes in flight (`member/consensus/thin_links.rs`).
The case `followers_behind_full_links` runs the draw with 20 seeds. About one in three failed without that rule, and none does with it and [the price of load](../pricing-load.md).

## A source waited for votes that could not move

Seed 3 of that case stranded a session at `1a53a1cf`. Its source had set, and a hot voter in range had the whole log 3 s before the source flew out of reach. But fix 11 has the votes move before the fence, and both newcomers' logs were held up on full links. So it never fenced.
A source now waits for that only until 2 s of reach are left. The successor then fed the newcomers on its own side, and had moved the votes in 0.7 s. That session is refused for 1.2 s, in place of for good.

The first guess was that the guard against stranding is off while the advised successor has no base. That is so, but watching another host then changed nothing, and it was not kept. What fills the links more often than before is [T3431](t3431-full-links-refuse-more-often.md).
