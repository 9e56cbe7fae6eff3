Fixed. **H14: six hangs, each seen once or twice or found by reading.** None is known to have lost data.

## How it showed
Found by the independent review of `171906a`.

1. `--wait` overruns on `session close` and `session move`.
2. A restore that was cut short cannot be repeated under its name.
3. At 10% loss, one input of 64 KiB made no progress and caused 16 handovers.
4. A drain never ends if the only spare host is too slow.
5. One EIO at start ends the host.
6. A slow member holds up trimming without bound. This was found by reading, and then shown with a thin link.

## Cause
1. Each call to a silent host has a timeout of its own, whatever is left of the wait.
2. The earlier attempt's session has the name, and counts as one that can emit.
3. An input travels as one message of about 50 fragments, and one lost fragment loses the message. The client then complained of each source in turn. Large outputs had the same fault.
4. The spare was passed over as too slow, every 20 s, and a voter is swapped only for a learner that has caught up.
5. A start gave up at the first failed call to a disk.
6. The source waited for any member whose log had grown at all in the last 30 s.

## Fix
1. Calls inside a wait end soon after it. For a move, an upgrade and a plain close the first survey now counts too, and a host that takes half of the wait, or 0.5 s if that is more, to give its status counts as silent.
   If that shows no live member under the name, the survey is made again without haste. `--force` and `--save` still first wait for every host that they can reach, since they act on what any one says. Resumptions and drains are [H24](h24-resume-and-drain-overrun.md).
2. A repeat now takes ownership and deletes the earlier attempt. If that attempt's session is still loading, the repeat waits for it.
   An attempt whose hosts restarted was shown as `unconfirmed`, and so blocked every restore. A tester of the operator's tools found that. One that has never owned the state now stays `restoring`.
3. On a path that loses packets, a large message's fragments are sent up to four times at once: as often as takes the fewest packets for each message that arrives. The transport still sends nothing again later, which only a lease may allow.
4. If no other host in range could take the place of a voter that drains, a learner that is too slow is kept. So is one that has been passed over once already. It votes once it has its base. The crew then has a voter that cannot take over.
   A *source* that drains still waits for a successor that is hot.
5. Each step of a start is tried five times, and a segment's bad blocks are read around.
6. It now waits only while the member has taken less than 30 s over the entry that it is being timed on. A slower one may then need a new base.

## Cost
1. With a short `--wait`, a slow host may be taken for a silent one.
3. Key frames are sent twice from a loss of about 1.5%, and a large message or two after an outage.

## Tests
1. `a_wait_is_not_prolonged_by_a_host_that_does_not_answer` passes. In `audit/cases/run commands_overrun_their_wait`, with two hosts frozen, a wait of 1 s took 3 s for a close and 6 s for a move. Both now take 1.1 s.
2. `a_restore_that_was_cut_short_can_be_repeated_under_its_name` passes, and so does `…_after_a_power_cut`, which waited in vain for `restoring`. `audit/cases/run restore_cut_short` kills the command just after the founding.
   Of 25 restores that were killed at random moments, 21 were repeated at once, and 4 had already started.
3. `large_datagrams_get_through_a_path_that_loses_a_tenth`. Without the fix none of 40 arrived. `audit/cases/run large_input_under_loss` depends on chance, and decides nothing. At `171906a` the input took 14.5 s and 43 handovers. Six runs of six now kept the demand, each in about 1 s.
4. The story `a_drain_ends_on_a_host_that_is_too_slow_only_if_there_is_no_other` passes. Without the fix it "waited in vain until host 2 has retired".
5. `no_single_failed_call_stops_a_start_or_loses_anything` fails each of a start's calls to the disk in turn.
6. `a_member_behind_a_thin_link_does_not_stop_the_others_trimming`. Without the fix the source's log grew steadily, to 51,000 entries in 150 s.

## Attacks
The drain still never ended with three slow spares whose bases took 10 s. Each was passed over for 20 s, so another was always left to try. A learner that is found too slow for a second time is now kept too.
`a_drain_ends_when_each_of_several_spare_hosts_is_too_slow` waited in vain without that change. On real hosts, with three spares that ran the interpreter and a base of 16 MiB on a slow link,
a drain ended in 8 s, and the session was served 0.4 s after its source was then killed. That may have been too quick for any spare to be found slow twice.

The limit on waiting to trim was read against frozen sources, elections and slow learners. A real voter with a full disk was trimmed past after 30 s, and that showed a hole in [R24](r24-old-state-given-up-before-the-new.md).

With two hosts frozen, `session upgrade --wait 1s` took 3 s, and now keeps to its wait too (`commands_overrun_their_wait:upgrade`). A resumption took 3 s and a drain 2.5 s, for their first survey. `close --discard-unsaved` kept to its wait.
A drain whose own host froze failed 3.6 s after its wait, when the connection lapsed.
Ten restores were killed at random moments, five with a restart of one to four hosts, and then repeated. Each time the session served with all its inputs.

Upgrades to an app of 8 MiB with waits of 0 s and 1 s, also with a fifth of the packets lost, kept to their waits and said that the outcome was unknown. A repeat gave it.

The copies of fragments made congestion feed itself. Inputs of 64 KiB took two fifths of a link with a queue of 50 ms, and after one second of loss their backlog grew for good, where before it had stayed level.
Each repeat of a large item now halves its stream's window, down to 64 KiB, and the backlog is gone within seconds. So a stream that has repeated large items catches up more slowly, until about 3 MB have got through.
`fewer_large_items_are_sent_at_once_after_repeats_until_they_get_through_again` pins that, and the case is `repeated_fragments_fill_a_link:with_a_short_queue`. With a longer queue the link stayed full, as it always had: [H21](h21-repeats-fill-an-uplink.md).
On real hosts, 30 inputs of 64 KiB, with large outputs, got through 15% of loss each way in 1.5 s, and the same client then kept up with 1 MB a second.
