# Ordinary life in a scenario

Sessions that open, close, grow and fall quiet, and links that are imperfect, are part of a scenario's load and sky, and excuse nothing as a fault would.
That a closed session's memory and disk come back is judged by the operating system's count, against a bound on what the open sessions could need.

## The problem

Every session of a scenario was created before the load, kept its size, sent inputs throughout and was never closed. Links had only jitter and random loss.
So no run could show a leak after a close, or a session that misbehaves when nothing happens for several stays.

## Did the memory come back?

Only the last of these was built.

| Way | |
|---|---|
| Ask each host what it holds | A host that has leaked a copy does not know of it |
| Compare the hosts' total just before and after a close | Other sessions are being seeded and released meanwhile, and each of those moves the total by a whole state |
| **Compare the total, 25 s after each close, with a bound** | It needs no word from the hosts. But the bound allows six copies of each open session, so a leak shows only when few are open |

[`ordinary-life.toml`](../scenarios/ordinary-life.toml) therefore closes every session before it ends. What is then allowed is 48 MiB of memory and of disk for each
process that has had a copy.

## A client that sends nothing

Time to resume ran from a fault until an input that fell due after it was served. A client that was quiet for three minutes would have failed by its own silence.
If no input falls due for 2 s after a fault, the time now counts from the first that does. With a steady load the figure is what it was.

## What it found

A closed session was deleted once one source had led it for 10 s, and each new source began that wait afresh. Under shorter stays it was never deleted, and went on being seeded.
It is now deleted in place of its second handover (`5f701c1`).

## A run

This was `ordinary-life.toml` at `e0dac8d`, with states of 4 and 8 MiB and a tenth of the growth, at 350 inputs a second, on a machine that was busy with builds.

| | |
|---|---|
| Inputs served | All 1,453,181 |
| Slowest of 15 opens, and of 27 closes | 0.52 s, 0.25 s |
| Memory and disk after the last close, on eight hosts | 354 and 316 MiB, where 384 of each are allowed |
| The app's turn, by minute | 12.1 to 12.7 µs, for a nominal 10 |
| Verdict | **Failed** on the pause and on latency. The lab's own links were 21 ms late at the 99th percentile, so the run says nothing of either |

## What is left

The bound is close to what hosts that have served keep anyway, and a leak of less than a few MiB for each session would not show.
The one recorded trace of delay is of a busy machine, and not of a satellite link.
