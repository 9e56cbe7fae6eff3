# Freeing a full log disk

A log keeps eight segments allocated in reserve, and on a full disk its trims, restarts and retirements go ahead of the
entries that are waiting. So it can always record that something is garbage, and then reclaim it.

## The problem

Freeing space takes a record in the log, and the log is first in, first out. Once the disk was full, a trim waited behind an entry that
could not be written. [A fleet run](fleet.md) left five sessions refused, probably for that reason. Draining at 256 MiB
[helped](log-store.md#leaving-before-the-disk-is-full), but not when something else filled the disk.

## Options

| Option | Why not alone |
|---|---|
| Free segments ahead of their record | A power cut would then find a log with a hole, and drop acknowledged entries after it |
| A reserve | Each session may have 16 MiB of entries waiting ahead of the trim. No reserve covers that |
| Let trims go first | They still need a segment to go into, and so does whatever pins the oldest segment |

The first was rejected on paper. The other two are used together. Ordinary writes may take half of the reserve, because a crew must commit before a member
can leave it. The reserve is made with `fallocate`, so it costs no writes, and is given back when the host is idle and holds no session.

Going ahead is safe because only each session's own order matters. A trim passes only entries beyond it. A restart or a retirement cancels the
waiting entries before it. The cost is that on a full disk a batch is no longer atomic across sessions, which the protocol never needed.

## Runs

Real host processes, with some logs on a tmpfs of 128 MiB. One session sends about 9 MiB/s and another is idle. In the runs with a filler, a thread takes
every free byte for 50 s, including whatever the host frees. The machine was busy with other work.

| Hosts | Small disks | What happened |
|---|---|---|
| 3 | One, filled by the log itself (`least_log_mib = 150`) | It stalled at 112 MiB, and freed itself about 30 s later, when the source trimmed past it. All 10,160 inputs were served |
| 5 | Three, with a filler | Sessions left them as far as there was somewhere to go, and came back afterwards. All 10,150 were served |
| 3 | All, with a filler, and one host restarted (`least_log_mib = 4`) | **48 MiB were served in the 50 s**, with two refusals |
| 3 | The same, once the log no longer waited for a lost member | 469 MiB in the 50 s, which is all that was offered, and no refusal |
| 4 | Two, with a filler, and one restarted (`least_log_mib = 150`) | All was served, and the restarted host freed its log. Afterwards one small disk filled with live entries, a third host was killed, and **the session was still refused 11 s later**, when the run ended |

The third run showed something that the store cannot mend. The log is kept for 30 s for a member that is lost, and in that time the other two used up their
share of the reserve. The source now trims past a lost member while another one is draining. The price is a new base for the lost one.

## Wrong guesses

- **That a full disk should compact harder.** The first version carried segments whenever the log was a third larger than its live data. In the test's small frames, carrying gained
  nothing, and it used the reserve down to zero, so that no retirement could be written after a restart. The janitor now estimates what carrying will take, and starts only for a gain.
- **That the estimate should guarantee reaching the garbage.** It was then so cautious that a long run of live segments hid the garbage behind it for good. The
  reserve is now checked before each segment instead.

## What is left

- A session with one voter on a disk that is full of live entries, and another down or just as full, cannot commit, so it cannot leave them. It waits until another session frees space there, or something else does.
  That is the last run, whose log was allowed to outgrow its disk. `log_disk_mib` prevents that. Taking bases early when a disk is short would help too, and is not done.
- A host alone on a full disk, with no other host to take its place, waits up to 30 s for the source to trim past it.
- A file system that copies on write can refuse to overwrite the reserve. The log then waits, as it does for a failing disk.

## Two bugs that showed only under load

`a_log_that_has_filled_its_disk_is_freed_by_any_write_that_drops_entries` timed out in about one run of a hundred on a loaded machine. The janitor had set out to carry 20 or more live segments to reach
garbage behind them, ordinary frames took the spares that this freed, and the reserve ran out on the way. While the reserve is short, spares now count towards what ordinary frames must leave. After that, 3,000 runs passed.

Frames written through io_uring skipped that rule, so the head is no longer lent while the reserve is short.

`a_small_disk_has_room_again_once_the_log_has_been_freed` timed out in 24 runs of 400, run a hundred at a time. We took it that the host was never told that it had room again, and suspected
the spares' expiry and the estimate for compaction. A line of state after each of the janitor's passes showed otherwise: in all 24 the log had been freed, and the host had **never been warned** in the first place.
Only the janitor measured the room, and only between passes. It rests after each step, so one pass could last while the disk filled, the log stalled and a retirement freed it. A real host would have stalled
without first draining, which is what the warning is for.

The writer now measures the room whenever it begins a segment or finds none, and also warns as soon as it takes from the reserve, which is all that a quota shows. Only the janitor ends a warning (`store/src/log/room.rs`).
A new test holds the janitor still while the disk fills, and fails without this. The old test, unchanged, then passed 3,000 runs of 3,000.
