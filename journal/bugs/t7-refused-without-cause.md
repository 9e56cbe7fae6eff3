Open. **T7: clients are refused after one failed turn, and during an upgrade of 256 MiB.** Promise 11 allows neither refusal. Nothing is lost. A third case,
after a restart of a terminal with a wrong clock, is fixed.

## How it showed
Found by the independent review of `171906a`.

The first is admitted in docs/promises.md. The others are the audit's seeds 85037 and 81029.

## Cause
- The first failed turn costs the source its copy. If no other member is hot, it replays from its base, and nothing bounds that to 1.8 s.
- An upgrade of 256 MiB can take over 1.8 s, and more with a fault during it.
- A terminal with a wrong clock looks for hosts in the wrong part of the sky, until it finds one by chance and learns the time. It began to try others only after 2 s, one at a time, and each
  of its clients took up to 1 s more to notice the correction.

## Fix
A client that has reached no host 300 ms after it opened now dials up to 32 at once, and for its first 2 s it looks at the sky every 100 ms. Among many hundreds of
hosts, of which only those overhead can be reached, that search can still take several tries.

In the other two the app really serves nothing for over 1.8 s, so the client is told the truth, and only a shorter wait would help.

- For a failed turn, a source with no hot follower and at most 16 MiB of state was made to keep a checkpoint (`undo.rs`), renewed twice a second. That ended the refusal. But it took memory that other sessions needed, with no fault
  and with no end ([T17](t17-checkpoint-takes-anothers-room.md)), which is worse, so it was undone. A larger state would also stop the app for longer than promise 9 allows.
  Left to try: a checkpoint that gives way to any other use of memory, and copies only the pages which change.
- An upgrade exports and imports the app's data in one turn. Serving meanwhile would need another interface for apps, and nothing has been tried.

## Cost
Up to 32 handshakes twice a second from each terminal, while a client that opened less than 2 s ago has reached no host.

## Tests
`audit/cases/run refused_without_cause`. The story `a_large_states_first_failed_turn_refuses_nobody` is expected to fail.

- `first_failed_turn` passes since [R130](r130-long-replay-delays-reopening.md) has a small state save a base after 1 s of turns. A large state still replays for longer. At `171906a` the client was refused as `unreachable`. With a hot follower, even one out of range, it was
  not.
- `restart_with_a_wrong_clock` has every client refused without the fix, and none with it.
- `upgrade_of_256_mib` and `terminal_with_a_wrong_clock` run the audit with those two seeds. They depend on races and on a quiet machine, so they
  decide nothing. At `171906a`, on a very busy machine, the first had no refusal in its one run. The second refused three clients 2.9 s after the
  terminal was killed.

## Attacks
The search was only read. It dials more hosts, and changes neither who is sent hellos nor what is believed. The checkpoint, before it was undone, passed 1,100 fresh seeds of the simulator.
On real hosts it undid two traps that had changed and grown the state, and every count was right, also after a power cut. But a tester found that it takes memory which another session needs: under a limit of 72 MiB, beside a busy session of 16 MiB, a growth to 24 MiB was refused for all of 20 s, and the build before served it. The same tester found `first_failed_turn` not as strict once it was marked advisory. It is an expected failure again.
