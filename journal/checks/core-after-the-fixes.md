# The core, after the fixes

A model tested `614efd21` on real processes, on four crowded cores. It found [R3300](../bugs/r3300-earlier-word-undoes-a-close.md) and [T3301](../bugs/t3301-unread-bit-stops-a-session.md).

## What held
**Recorded load.** Eleven runs of two to three minutes had 372,000 acknowledged inputs. A checker found no loss, wrong output, repeated effect or divergence.
Hosts and stations were killed, paused, cut off both ways and one way, and restarted on old, empty and damaged disks. Paths dropped packets over 1,280 to 1,400 bytes. Hosts with up to eight sessions got SIGTERM, and in some runs another host was killed meanwhile.
Two runs began at version 6 with a mix of this build and `58693543`, and were raised under faults.

Three runs stopped for an operator where the checker did not expect it. Each stop was right: two had a harmed disk and a restarted station, and one had old disks on every host.

**Aimed tries.**
- A JavaScript app and a WASI command failed turns in many ways, on two engines, while their crews kept changing. No check of the whole state differed.
- A check of 1.5 GiB did not make the source spin when its stations or followers were lost, and service resumed at once.
- A flipped bit in a donor, or in a follower that stays one, was mended with no refusal. Both remedies that `session show` gives for a stop work.
- After R2902's stop, `--accept-loss` reopened the session at versions 6 and 7. A later power cut and the return of the other hosts did not stop it again.
- A power cut just after a spare with a slow disk had become a voter needed no operator.
- With ten sessions, SIGTERM took 4.3 s, and 2.5 s if another voter was killed meanwhile. No client was refused, or waited over 0.16 s.
- A session from version 6 closed as fast as a new one when its source was cut off from its stations.

## Leads
- With 400 inputs a second, a watcher got transient outputs 1.6 to 1.8 s old after its station had heard nothing for 3.5 s. That happened in three runs of three, and in neither of two with `58693543`. It may be the cost that O2604 names. It did not happen under light load.
- At that load, a JavaScript client is told `unreachable` about 2.2 s after its station's links gain 0.4 s one way. `58693543` does the same.
- One client was refused 40 s after any fault, while the hypervisor withheld two thirds of the cores. It was not traced.
- By reading: for a session from version 6, repeats of a close's facts reset `asked_at`, so the notes that would find a relay to one cut-off station may never fall due.
- By reading: a stream of creations on a slow disk keeps moving `unsynced_record`, which a forced close also waits for.
- Not tried: the load of checking hundreds of large states at once, after a power cut.
