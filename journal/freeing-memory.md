# Freeing an app's memory slowly

A host can keep the memory of finished cuts and retired copies, use it again, and free the rest at a fixed rate. This is off by default, and is for virtual machines that stall when memory is freed.

## The problem

On a fleet, the control was as bad as the pause, and the emulator's packets were late in bursts. Those machines have free page reporting: the guest hands freed pages to its hypervisor, and sends and receives nothing meanwhile. That is about 20 ms for 256 MiB,
and every cut of a base frees that much. The stall hits every session on the machine.

## Options

| | |
|---|---|
| Turn reporting off | It is how the machines' owner gets memory back, and a host need not have the right to. Not tried |
| Never free | A process that was busy once would keep gigabytes, and a machine holds about 90 processes. Not tried |
| **Free 2 MiB at a time, and cut into what is waiting** | Chosen. The kernel may take what is waiting at once if it runs short |

One pair of runs of `fleet-24` at `5eb08ff`, for 200 s on the same ten machines. One pair is not proof, and the second run's machines lost more time to their neighbours.

| `lab.release_mib_s` | Control p50, p95, p99, ms | Bare path under load, p95 | Above the floor, p99.9 | Seconds in which a pair held packets for 50 ms | Mean memory, GiB |
|---|---|---|---|---|---|
| No limit | 8.2, 33.7, 70.0 | 37.3 | 46.8 | 71 | 70.1 |
| 8 | 9.2, 24.3, 43.5 | 17.6 | 29.6 | 9 | 73.5 |

The bare path has none of the product in it, and gained most, which fits a stall of the whole machine. With 600 sessions, resident memory was [a third above the plan](fleet-600.md#the-plan-against-the-run), probably for this reason.
It removes one cause of the tail. The larger one, cores that the hypervisor withholds, remains.
