*This is about commit `b38d524f`, which [was never released](README.md).*

# How many of the relay's threads poll

## The problem
On 32 cores the lab polled on 9 for `farm.toml`, and on 11 for `dense.toml` and `plane-pass.toml`. In the plane pass those threads worked for 3.3 cores' worth of time, while hosts waited for cores.
Six were the relay's, because of [K8](../bugs/k8-lab-falls-behind.md): two had once fallen behind when logs were sent again after a fault.

## Options
| Option | Verdict |
|---|---|
| Fewer threads if the scenario has no faults | Written, and dropped. A false alarm or a late successor makes the same burst, and a thread still had only the flows that the kernel gave its socket |
| Polling threads that yield their cores to hosts | Not built. A host would then hold a packet up for a whole time slice |
| **Every thread serves every socket, and the spare ones sleep** | Chosen. A polling thread that has had no idle round for 0.7 ms wakes one |

The farm now polls on 5 cores, and the other two on 8. A burst still has six threads.

## What it gains
In one pair of debug runs of the demo on a busy machine, the relay was 1.29 ms late at p99 both with one polling thread and a spare one, and with two that polled. The lab took 3.0 cores, from 4.0.
It was not timed by itself on a quiet machine.

## Left alone
A spare thread has no core of its own. If it loses the processor while it serves a socket, that socket waits.
