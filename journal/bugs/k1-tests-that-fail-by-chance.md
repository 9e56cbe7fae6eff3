Fixed. **K1: seven tests failed now and then.** Two of them were showing bugs of the product.

## How it showed
Found by the independent review of `171906a`.

Two tests in `net/tests/forwarding.rs` failed on a busy machine. So did `a_disk_that_something_else_keeps_full…`, 3 times in 1,270. `a_fault_hits_one_process…` and `a_machine_whose_lab_was_killed…`
assumed a placement. `far_handovers_go_through…` and `a_draining_host_stops…` failed when starved.

## Cause
| Test | Cause |
|---|---|
| Forwarding | `is_settled` is true whenever no packet is in flight, though QUIC may still hold bytes. Addresses were also drawn at random; no collision was seen here |
| The full disk | [H8](h8-full-log-never-freed.md) |
| `a_fault_hits_one_process…` | It demanded that the killed process was in both of a cell's crews, which among six hosts it need not be. Found by reading |
| `a_machine_whose_lab_was_killed…` | It demanded that the returning host leads again. With two in range a session leads on every second host |
| `far_handovers_go_through…` | **Background work starved itself.** It offers its core every 0.1 ms, and a thread that never sleeps keeps it for 3 ms each time. So copies replayed and bases moved at 4% of a core, and successors were not ready |
| `a_draining_host_stops…` | The same. The only spare host then counted as too slow, and such a drain never ended ([H14](h14-waits-that-overrun.md)). Later it failed once more, when a starved client complained first and the move was put down to that. A draining source now gives its drain as the cause |

## Fix
- The forwarding tests send a last message down the lane and wait for it. Each process has its own address, and each endpoint its own port.
- The first test of placement has three hosts, so every session is on each, and now demands that the second fault hits all 18 sessions. The second has one host in range, so that each must lead, and runs for 35 s
  instead of 25. Neither demands less than before.
- After a long wait for its core, a background thread works for a quarter as long before it offers it again (`sys/src/scheduler.rs`). The two starved tests are unchanged.

Tests with real processes still need processor time. One that demands no refusal fails on a machine that is slow enough.

## Cost
On a core that it shares with a thread that never sleeps, background work now holds on for up to 4 ms, and takes about a fifth. Waits of under 0.4 ms change nothing.

## Tests
`a_thread_that_gives_way_is_not_starved_by_one_that_never_does`: it gets 135 ms beside the other's 500, and 19 ms without the fix. The rest is shown by repeats on two cores, beside busy loops:

| Test | Busy loops | Failed before | Failed after |
|---|---|---|---|
| `far_handovers_go_through…` | 2 | 5 of 5 | 0 of 5 |
| `a_draining_host_stops…`, four at once | 8 | most of 44 | 0 of 24 |
| `a_machine_whose_lab_was_killed…` | 2 | 1 of 6 | 0 of 5 |
| `a_fault_hits_one_process…` | 2 | 0 of 8 | 0 of 8 |
| Forwarding, 24 at once on eight cores | 8 | 1 of 1,500 | 0 of 600 |

S9's new test of forwarding failed 47 times in about 1,500 such runs, because it allowed a connection one second. It now waits for it, and is among the 600.

Two of the log's newer tests failed by chance as well, and both causes are fixed.

- `a_flipped_bit_anywhere…` took every earlier segment to be four sectors long. One that was begun before a spare was ready is shorter. It now flips bits as far as the file goes.
- `a_flipped_bit_leaves_the_last_state…` was right. Until the bounds are first written, one flipped bit in a spare's blank header was taken for a lost segment, and every session was marked incomplete.
  All 12 failures had their bit in a header. Such a header now counts as blank: `a_flipped_bit_in_a_spare_is_no_lost_segment…` fails without that. Since [R22](r22-damage-to-the-last-frame.md), even a real segment that is taken for blank is missed. The random tests of flipped bits passed 1,500 cases each.

The six operator tests that allow no refusal failed now and then on a machine with four to ten times as many running threads as cores. So they did at `93cb9a9`: 2 of 12 runs failed there and 1 of 12 afterwards,
side by side and all three within the same second. With the cores to themselves, both builds pass. But the second sync of [R22](r22-damage-to-the-last-frame.md) has halved their margin on a slow disk. With 200 ms added to each sync,
the longest wait rose from 0.4 to 0.8 s, and with 300 ms three tests now fail.

The suite's other fleets stalled these by 280 to 530 ms, where 400 ms makes a source step down. The six now run apart from the rest (`tests/operator/company.rs`), and waited 17 to 60 ms, in one run of each.
They demand what they did, and the suite takes about 20 s longer. A machine that is starved from outside still fails them.

The audit hung once as it ended a stall of its service. Setting a `multiprocessing.Event` waits for every waiter, and a story's process had probably ended while it was one. The stall is now a flag without a lock.
`test_a_stall_holds_other_processes_and_ends_although_one_has_died_in_it` hangs with the event.

[O47](o47-reply-to-a-rejected-call.md)'s test is reported to have failed once in 460 runs, and its output was not kept. It then passed 1,600 runs of 1,600, four at a time on one core of a machine with a load of 50 to 130. **The cause was not found.**

## Attacks
The changed tests were read against the old ones, and none demands less.
The change to `give_way` was only read. Beside a live thread that sleeps, the wait is short and nothing changes.

`cuts_wait_for_memory_by_deadline…` gave its bases hours and waited 60 s for each. Beside busy loops it took up to 27 s in 12 runs, and at the throttle's floor it would fail. It now hurries each base once that has been cut,
and checks the whole order of the cuts, where it checked only the last. It took up to 14 s in 12 such runs. That change has not been checked in turn.

The flag that stalls the audit's service (`89b2f271`) was read by an engineer who did not write it, and is **as strict**. It is made before the stories' processes are forked, and every story's service waits on it before it answers, as on the event.
The stall's length and every demand are unchanged. A call that was held now goes on up to 5 ms later, and the new test shows that the flag holds other processes.

Two later changes were read by an engineer who wrote neither, and both are **as strict**.
- The audit's `keep_old_disks` waits until a host has made its log's directory. That is before the rest between two faults, so it lengthens that rest by the host's start, and only for a disk that was emptied. A host that never starts is given an older copy than before.
- `1194ec30` changed `census/tests.rs` for a configuration's new type. Every assertion stayed, and one was added. `f33e6df8` only moved a file, and `ead01933` added stories and took a mark off a case.
