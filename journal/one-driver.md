# One driver

The host, the simulator and the tests now run the same `Driver`, which does no I/O and owns the order of a copy's jobs, the limits on loads and saves, and the deletion of bases. What is left to each of them is to carry out an action, which takes no memory and no choice.

## The problem

The protocol's `Node` asked for things as if they happened at once: build a copy, run this batch, fetch that base. Three programs interpreted those requests. The real host's interpreter was the largest, and the simulator did not run it. It had to keep a copy's reports in order across a thread pool, ignore a base that arrived after the node had given up on it, and never delete a base while another of the same name was on its way.

The one wrong answer of the first round came from there: two threads posted a copy's reports in the wrong order, and a client got another history's outputs. The cure then was a rule about where a line of code stands, and a check in the node that discards the copy.

## Options

| Option | For | Against |
|---|---|---|
| Run the real host's threads under a deterministic scheduler | Tests everything | Wasmtime, QUIC and the disk would all need replacing, and a seed would take minutes |
| Move the bookkeeping into `Node` | No new type | Every rule about a session would have to allow for late and reordered answers |
| **A layer around `Node`** | The node keeps its simple view. The simulator runs the layer | One more type of message, `Need`, inside the crate |

## What it owns

- **Order.** Each job has a number, which its report carries. A report that overtakes another waits for it. The simulator delays reports by 200 ms to test that, and the node's own check remains behind it.
- **What a job does.** `Runner` is the other end, on whichever thread has the job. It drops an instance after a failed turn or a divergence. The three programs had each done that in their own way.
- **Limits.** Four loads and one save at once. The host had done this by blocking threads, so the simulator had never seen a load wait.
- **Bases.** Which one is awaited, and which may be deleted.
- **Connections and leaving.** Which hosts to keep a connection to, and when a draining host may stop.

The host lost its shared `Context`, which eleven files knew. Each part now gets what it uses.

## Left outside

Which pool a job goes to and when a thread is added depend on measured times, and affect only speed. The lease is checked once more as a reply leaves, against the real clock. The figures that a host's cells exchange about their shared links are advice to the planner, and are not simulated.

## A wrong guess

I expected the simulator to find bugs in the bookkeeping once it ran it. It has found none. The gain so far is that the order of reports no longer depends on the pool.
