Open. **H7: one input wedged a command for good**, if the program reached its failing part only in a later turn. That is fixed unless one line fails only after thousands of turns, or by chance.

## How it showed
Found by the independent review of `171906a`.

`command_wedged_by_unread_input.py` sends `dump` and `quit` in one input. The first turn ends at 1 MiB of output and is committed. Every later turn exited, however often the session was resumed.

## Cause
A failed turn is undone and its event is dropped, but `quit` had come with an earlier event. It was not even in the host's buffer any more: the C library had read both lines at once.

## Fix
A read now returns one line of text, as from a terminal, so later lines stay with the host. A line that is left over from an earlier turn gets a turn of its own, while new inputs wait unacknowledged. If that turn fails,
that line alone is dropped, and the session is suspended with the reason (`membrane/src/command/stdin.rs`). This covers input that came during a sleep too.

One line can itself sleep, or print over 1 MiB, and then exit or trap. So when a turn has read input and ends without asking for more, the source runs the following turns on a duplicate (`membrane/src/wasm/rehearsal.rs`).
If one fails, the turn that read the line fails in its place, and is undone as any other is.

At first the duplicate could grow by only 16 MiB, so a line that slept and then ran out of memory still wedged the program. It is now run again with four times the room, up to the manifest's limit.
And its time was counted by the wall clock, so a host that was frozen or overloaded gave up early. It now counts processor time, as turns do.

**Still open:** a failure that the duplicate does not reach. That is one after 4,096 turns or `turn_time`, after a poll of its input, on a host with no room for the duplicate, or one that depends on chance or the date.
No bound can be lifted, since a program may never read again. A whole fix needs a way back to the program's last read, on every copy and in every base, which doubles a command's state.

That was tried with a copy of the program's memory from before each line, to which a failed later turn went back. A program that exited after 5,000 sleeps then answered again, but it was not kept:

- A copy of the session that had moved during the line had no way back. It stayed wedged and its state differed from the others', which is worse than the bug. A line of thousands of turns will usually see a move.
  So the way back must be in every base. An image has room only for one memory and a header of 256 KiB, and a line may change all of memory.
- Nothing tells beforehand which line will be long, so every line paid. One of 5 µs took 1.2 ms with 2.5 MiB of memory, and 67 ms with 250 MiB.

Failing each line that the duplicate does not see to its end was rejected, since a program that reads its settings and then ticks for ever is sound. A higher bound only moves the bug, and holds such a program up for longer.

Images with a second memory, kept current by marking the pages that are written, would give every copy a way back. They were not built, because no way back is both safe and enough.
Take a program that stores a line, answers "stored", and then ticks. One version ticks for ever, and another exits at some tick. No host can tell them apart beforehand, since that is the halting problem, so the line is acknowledged and answered in both.
When the second exits, every state from which it could run lacks that line. Going back loses an input that was acknowledged and answered, and staying is this bug, which loses nothing: the session is suspended with the reason, and can be saved.
If the program reads other lines between its ticks, the way back would have to pass those too. What is left is therefore a limit of the fault model.

## Cost
One more turn for each line that is left over. An image's header has two more fields for a command.
A line that takes several turns costs the source a copy of the program's memory, and up to twice `turn_time` before its first output. If it grows by over 16 MiB, its start is run up to four more times within that. One that would print and then exit now prints nothing.

## Tests
`wasm_toolchain_a_line_that_fails_in_a_later_turn_is_dropped_and_no_other_is`, in `membrane/tests/commands.rs`. The script now prints that the program answers again.
`wasm_toolchain_one_line_that_prints_for_two_turns_and_then_exits_is_survived` found the command wedged before the duplicate was added. `wasm_toolchain_a_line_that_sleeps_and_then_exits_fails_at_once` failed too.
`wasm_toolchain_a_line_that_sleeps_and_then_takes_much_memory_fails_at_once_if_it_ever_will` failed while the duplicate had 16 MiB. `wasm_toolchain_a_line_that_will_exit_fails_at_once_although_its_host_freezes` failed with the wall clock put back.
`wasm_toolchain_a_line_that_exits_after_thousands_of_turns_fails_at_once` shows what is open, and is expected to fail.

## Attacks
The first script was run on a release build, and the program answered again. By reading, a program that polls between sleeps still gets the lines that are left over.
A zero byte among them made them fail together, which is [O60](o60-zero-byte-drops-other-lines.md).

The duplicate failed a good line. Its sleeps took no time by the date, so a program that divides by how long it has slept trapped there. Its date now moves on with its sleeps.
`audit/cases/apps/command_times_its_sleep.py` had no answer without that.

With that change, real hosts answered programs that time a sleep by either clock, sleep until a date, poll the date, sleep 200 times, or take 30 MiB after a sleep. A line that exits after sleeping for an hour failed alone.

A tester's lines slept and then took 100 to 200 MiB. Those that then aborted failed alone and at once, and those that fitted, or coped with a refusal, were answered.
