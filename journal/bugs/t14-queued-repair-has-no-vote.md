Fixed. **T14: after the loss of a host, a plain restart of another stopped most sessions until their plane was out of reach.** The fifth fix of [T11](t11-repairs-crowd-a-link.md) brought this in.

## How it showed
Found by a tester of an earlier fix, with `statite run`.

Eight sessions of 24 MiB had to cross three links of 8 Mbit/s, at a load of 0.6. One host was lost for good. Another was restarted 14 s later, and was down for 1 s.
Six sessions then waited for the lost host, and none of their state crossed. So it went if the second host came back empty.

| Sessions of the eight that had not reopened 20 s after their plane left, in one run each | Restarted | Emptied |
|---|---|---|
| Before repairs took turns | 2 | 3 |
| With turns | 6 | 6 |
| With the turns switched off | 4 | 2 |
| With this fix | 2 | 4 |

In every row but the second, all eight were served after the second fault, and those that were left had run out of time on the links.

## Cause
A replacement was not invited until its base's turn, which took up to 66 s in a dry run of that scenario. The crew had two voters meanwhile. A restart ends an identity, so it left one, and a recovery waits for every host of the crew.

The wait was limited to twice the time that all repairs need. But they queue only if they need over half of the time that is left, so a queue that was stuck from the start was given up only once the plane had gone.

## Fix
A replacement gets the log and its vote at once, as it did before. Only its base waits, and only until the repairs that are under way have made no progress for 5 s.
That wait does not count towards the 30 s after which a voter without a base is replaced. Nor is a repair's base held back to keep its log off a full link, since the log crosses anyway.

Queueing only where the bases could not all cross was tried first. Bookings overstate the size of a base, so the same six sessions waited. Undoing the queue altogether was worse under overload, as the table below shows.

## Cost
Every repair's log takes room from the bases again. Where logs are large and the links are overloaded, that gives up most of what the queue had gained for [T6](t6-refused-for-good.md).

| Refused for good in a dry run, with the draw's own seed and with seeds 1 to 3 | Draw 165, at a load of 1.41 | Draw 126, at 1.52 |
|---|---|---|
| No queue | 1, 4, 0, 2 | 11, 11, 10, 8 |
| The vote waits with the base | 0, 0, 0, 0 | 4, 4, 4, 4 |
| Only the base waits | 0 with its own seed | 11, 6, 10, 10 |

It is kept, since the wait for the vote stranded sessions at loads that the links can carry. Left to try: keep the vote back only where the logs alone would strand the state.
A voter whose base is queued can go without it for longer than the 10 s of [R6](r6-voter-waits-for-its-base.md), and its crew has two whole copies meanwhile.

## Tests
`audit/cases/run T14`. Without the fix, three of its four sessions wait for the lost host. These fail without their parts of it: the stories `a_crew_whose_repair_is_queued_outlives_a_restart` and
`a_repair_waits_behind_other_repairs_for_as_long_as_they_should_take`, and `a_queued_repair_is_not_held_back_for_its_log_which_crosses_anyway` in `sky`.
The second used to demand that the replacement is not invited, which is this bug. It now demands that no base is sent while the queue moves, and that one is once it has stopped.

## Attacks
A tester ran the case with other second faults: host 0 restarted or emptied, the three spare hosts restarted, and all hosts restarted with the lost one back. Every session was served, with its last note.
With all restarted and the lost one still away, none was served in 20 s, as the cost of [R1](r1-former-crew-forks-a-session.md) says.
The rewritten story was checked. It keeps its limits, no base after 3 s and one after 6 s, now counted from the queue's last move. Nothing bounds the wait behind a queue that keeps moving.
