# Are the replaced tests as strict?

Stations, the JavaScript contract and the quicker CI changed or removed many tests. A model that wrote none of those changes read the difference from
`bf8c219` in the tests, cases, harness, simulator, scenarios and `.ci`. **The last commit read is `434e2854`.** Each change had to be as strict with the same faults,
or to test a deliberately changed contract as strictly. The verdicts come from reading. The move of the simulated disk and copy into `simhost` was not compared line by line.

## Looser, and put right

| Change | What was lost | Now |
|---|---|---|
| The eight stories and four cases of R82 and R83 became refusals to resume | A closed session can still serve again if every station forgets. Nothing showed that a returning tombstone spares what it then acknowledged | `forgotten_closes.rs`, with three ways of returning. The story about a term that has jumped is back too. Both passed at once |
| `seeds.rs` ignored every late reopening | Promise 17 could not fail | The filter is gone |
| `…however_a_loop_fails` allowed the inputs behind the bad one any fate | A runtime that left them all waiting would pass | They must be answered if the bad one was undone |

A wrong guess on the last: that inputs wait only after a suspension. If a handler runs out of memory and leaves a flag set, its own input fails and later ones are pending. Both reports are true.

## Looser, and still so

- **The simulator's limit for promise 17** (`6f660a9a`) grew by the time to replay every input at half speed, and those seeds lost their slowest hosts. The check had been failing. The miss is open as [R130](bugs/r130-long-replay-delays-reopening.md).
- **The recovery model is gone** (`d9ac771d`). The ground model has no flaw for four of its rules that still hold: those of R8, R14, R15 and R26's returning disk. The model `objections` has since taken them up.
- **R141's case amid planned handovers** went from an expected failure to advisory, so it cannot fail. It is a known issue.
- **A fifth of the mild storm seeds** became single power cuts, and the fixed set did not grow to make up for them.
- **The harness sends SIGHUP** to a host that says it reaches no other (S2), and repeats the command. That cannot hide the acceptance of a retired key, and is not done for an operator with a file of their own.
  It would hide a host that says so wrongly. The Rust tests of operators send the signal only where they say so.
- **S2's revocation through a minority** may now be lost if the command exited with 1. That is the new contract, and the old test was an expected failure.

## As strict

| Change | Why |
|---|---|
| `its_handler_leaves_the_work_to_a_loop_that_has_died` | That input's work is still neither done nor reported. By the contract a handler that returns is handled, and `docs/javascript.md` warns of exactly this. The case demands the suspension's reason, the exact set of pending inputs, and no failure |
| The other JavaScript tests | The same faults. `failed` became `pending` and not failed, and every late failure must now be a handler that threw. Failures between an interval's ticks are no longer varied |
| O122's cases | They demand the refusal, its reason, the client's ending, and that only one session serves after a restore. An original that was suspended and not closed has its own case and story |
| Stories that lost the waits for clients, bystanders and new disks | The same faults must now end in service or in `BehindStations`. Those about objections put the stations back too, so they still reach them |
| A damaged log that a recovery passes over | It is kept until every station has granted, and no longer until an operator speaks. The marks show that it holds nothing acknowledged |
| The oracle's excuse for going back behind the sink | It needs two bad host disks or stale ones, stations that have all forgotten the entry, and a sink that was not heard. Three older excuses went |
| Tests that now run without stations (O96, and three of operators) | Their demands are unchanged, and such a cluster is supported |
| Changes without a majority, forced closes, HTTP answers, T19 | Each expects the new exit status or answer exactly |
| `.ci/run` | Every earlier command is a step, and a step that did not run fails the run. The tests that need a toolchain now use the committed reference app and not the rebuilt one, which still gets its own tests |
