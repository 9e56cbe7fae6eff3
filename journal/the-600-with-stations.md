# The 600 sessions, with stations

[The first run of the 600](fleet-600.md) paused for 51 ms, and most of that was the network between its machines. This entry follows the steps towards a second, with one cell for each machine. Each question was written before its machines were borrowed.

## Step 1: how many sessions does a machine of 8 cores hold?

**Question.** With everything on one borrowed machine, do 4, 6 or 8 sessions pause for under 10 ms at p95? The answer sets how many machines the 600 need. Only those machines can give it, since their disks and hypervisors differ from ours.

**Method.** `scenarios/one-cell.toml` with each count, on three machines, each in a different order. That costs what one machine would for three times as long, and also shows how much machines differ.

**The first attempt never started,** and cost 0.8 core-hours. With 740 of the 1,600 idle hosts up, all 8 cores were in TLS handshakes: hosts of a cluster with no signed configuration searched for one twice a second, for ever (O550).
The lab also refused 6 and 8 sessions for want of memory, since it priced 1,600 processes. A trial on our own machine had stalled in the same way, and I had blamed its load. It should have been profiled before anything was borrowed.
