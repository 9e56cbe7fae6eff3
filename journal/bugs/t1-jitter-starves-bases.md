Fixed. **T1: a few milliseconds of jitter starved bases.** With 5 ms of jitter on the links, sessions missed their window and were refused at a load of
0.4, with no packet dropped.

## How it showed
Found by the independent review of `171906a`.

Six small sessions cross one link, or three parallel ones, that they need for under half of the time. With 0.3 ms of jitter nobody is refused. With 5
ms most are. This is the likeliest cause of the plane pass's 321 refusals.

## Cause
The throttle in `crates/transfer/src/throttle.rs` took jitter for a queue. A donor that was behind discounted it only below 15% of the link, and so
stayed there. A relay could back off in every round of probes, but grew only in a round in which a piece left, and so stayed at its floor. The discount
was the spread of a round's delays, which a growing queue has too. That is why donors could not be given more of it ([T2](t2-donors-flood-a-link.md)).

## Fix
- Jitter is now how far the middle probe of a round is from the line between the other two. A queue that grows or drains steadily adds nothing to that.
  Every sender discounts 2.5 times its mean, whatever its share and whether or not it is behind.
- A sender that only the throttle holds back counts as using its share, and probes every 12 ms. A new pace applies to the piece that is leaving.
- A striped base counts as behind once only its slack is left. Its last pieces never did, since nothing remained to be packed.

Discounting only while behind was tried first. It refused nobody, but relays then kept just to their deadlines and a successor was late with 10 ms.
Twice the mean left a donor a third of its link in the model, and three times lets the queue grow further.

## Cost
On a link with jitter, and on a busy machine, bases keep a longer queue. In the model, 48 senders that are behind reach 15 ms with 2 ms of jitter, and touch the
end of the 20 ms buffer with 5 ms or more. A paced donor on a thin link sends up to 83 probes a second.

The dry run's model of the transport now sends a slow piece in steps, as the real one does. It had fixed a piece's rate when the piece began.

## Tests
`audit/cases/run T1` passes. At `171906a` each of its two cases refused 5 of 6 sessions. Both scenarios also refused nobody in real runs with 2, 5 and 10 ms, on
fresh seeds. `jitter_does_not_starve_a_donor` and `a_busy_machine_leaves_a_donor_that_is_behind_most_of_its_link` fail with the old throttle.

## Attacks
A tester compared the dry run's pacer with the real one in `net/src/lanes.rs`. Both apply a new rate to the piece that is leaving, and the model's steps are no finer, so it is as strict as before and nearer the truth.
Like the old model, it leaves out the real pacer's first burst of 32 KiB. By reading, one stall of a few hundred milliseconds counts as jitter, and hides a queue for about a second. That was not tried.

At `f10406c`, on an idle machine, 130 s of `plane-pass.toml` and 150 s of `crossing-faults.toml` each served every input, refused nobody and kept every promise of safety. Each ran once. Both missed the limits on latency:
the plane pass paused for 99 ms at p95, beside a control of 108.
