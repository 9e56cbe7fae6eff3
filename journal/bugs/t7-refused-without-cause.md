Open. **T7: clients are refused after one failed turn, and during an upgrade of 256 MiB.** Promise 11 allows neither refusal. Nothing is lost. A third case,
after a restart of a terminal with a wrong clock, is fixed, and so is the failed turn for a state of up to 16 MiB.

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

A source that has had no hot follower for 500 ms now keeps a checkpoint (`undo.rs`), and renews it with each step of uptime, which is half a second. A failed turn is undone by going back to that, so the source keeps its copy.

In what is left the app really serves nothing for over 1.8 s, so the client is told the truth, and only a shorter wait would help.

- The checkpoint is kept only for a state of up to 16 MiB. A larger one would stop the app twice a second for longer than promise 9 allows, in every such session and with no failure at all.
  Left to try: a checkpoint that copies only the pages which change.
- An upgrade exports and imports the app's data in one turn. Serving meanwhile would need another interface for apps, and nothing has been tried.

## Cost
Up to 32 handshakes twice a second from each terminal, while a client that opened less than 2 s ago has reached no host.
A small app with no hot follower takes twice its memory, is copied twice a second while it runs turns, and logs an entry each second while it is idle.

## Tests
`audit/cases/run refused_without_cause`.

- `first_failed_turn` was refused as `unreachable` before the checkpoint, and is not now. It decides nothing, since a stall of the machine is a fault. The story
  `a_source_with_no_hot_follower_keeps_its_copy_through_a_first_failure` fails without the fix.
- `first_failed_turn_of_a_large_app` is the same with 32 MiB, and is expected to fail.
- `restart_with_a_wrong_clock` has every client refused without the fix, and none with it.
- `upgrade_of_256_mib` and `terminal_with_a_wrong_clock` run the audit with those two seeds. They depend on races and on a quiet machine, so they
  decide nothing. At `171906a`, on a very busy machine, the first had no refusal in its one run. The second refused three clients 2.9 s after the
  terminal was killed.

## Attacks
The search was only read. It dials more hosts, and changes neither who is sent hellos nor what is believed. The checkpoint passed 1,100 fresh seeds of the simulator.
On real hosts it undid two traps that had changed and grown the state, and every count was right, also after a power cut. But a tester found that it takes memory which another session needs: under a limit of 72 MiB, beside a busy session of 16 MiB, a growth to 24 MiB was refused for all of 20 s, and the build before served it. The same tester found `first_failed_turn` not as strict once it was marked advisory.
