Open. **T6: sessions are refused for good, with their state out of reach.** In some drawn skies a session never reopens, and in others overload is not
contained. Most of it is fixed, and what is left needs a load above 1, or the loss of a host ([T11](t11-repairs-crowd-a-link.md)).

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

Two draws have other causes.

- In draw 30 the links are thinner than one large session's log, which cannot be split over them. The load assumes that it can. All sessions whose logs fit are served, and they hold 40% of the state where just over 40% is asked.
- In draw 165 a host is lost, the load is then 1.41, and the old plane is out of reach 5 s after it sets. The largest session's copy needs most of a core, so it makes delta syncs that the load does not count and the sky does not book.
  Repairs go in the order in which they were asked for, and not by what can still be saved. A session can also be handed over in those 5 s with both other voters on the old plane.

## Fix
The five causes are fixed. A log is announced for as long as it crosses parallel links. The successor feeds the other members on its side. No detour ends at a host that is avoided. A hot standby is kept until another is in range.

Making no delta syncs over slow links did not save draw 165. Left to try: book delta syncs on links, split a log over links, and do not hand over until a majority is on the successor's side.

## Cost
A process goes on sending its bookings to the near ends of parallel links, every 0.4 s. A standby on a plane that is leaving is replaced later.

## Tests
`audit/cases/run T6`. `served_throughout` has draws 77, 100 and 180, and failed before. `refused_for_good` and `not_contained` are expected to fail for as long as any of their draws does, which are now 165 and 30.

| Cause | Fails without its fix |
|---|---|
| 1 | `a_log_is_still_announced_to_those_who_share_its_links_once_its_bases_have_crossed` |
| 2 | `the_member_that_feeds_another_does_not_change_when_it_lags_for_a_moment` |
| 3 | `no_log_is_sent_over_the_link_of_a_host_that_is_down` |
| 5 | Draw 180 |

Of draws 0 to 199, those with a load up to 1 now refuse no session, where they refused 18. Overload is not contained in 4, which are 30, 61, 126 and 165, where it was not in 13.
Of draws 1000 to 1199, which were not looked at while fixing it, none with a load up to 1 has a refusal or a late successor, and one above 1 is not contained.

One run of a draw says little, since any change to the protocol shuffles it. With their own seeds and four others, draws 77, 100 and 180 have no refusal. Draw 69 is contained with all five, and draw 189 with four.

## Attacks
A tester read the changes, and ran the audit's plan `stripes` twice with nothing wrong or late. What was found is in [T11](t11-repairs-crowd-a-link.md).
