# Compiling ahead

A large module is compiled on several cores, when it is deployed or when a session is heading for the host, and its code stays on the disk.

## The problem

A first session of a vision app took 20 s to start. The operator's command compiled the module on three engines to admit it, and only then did each founder compile it again. Each used one thread for each of the module's
two variants. Every later host paid the same after it had been invited, which under a fast sky made it late ([K5](bugs/k5-loosened-tests.md)), and so did every host after a restart.

## What each change gains

QuickJS, 1.1 MB, with the operator and three hosts on the same 12 cores of a busy machine, in debug builds. The first row is three alternating pairs, the second one pair, and the third four.

| Until the first input is served | Before, s | After, s | By |
|---|---|---|---|
| From `session create`, with a module that nobody has seen | 10.7, 9.9, 9.2 | 6.5, 5.5, 5.8 | More threads |
| The same, 3 s after `deploy` | 5.0 | 0.8 | Compiling when the bundle is stored |
| From a restart of all three hosts | 4.4 to 5.4 | 1.2 to 1.3 | Code on the disk |

Hints to later hosts were not timed alone. `large_assets:go_ahead_of_their_session` shows a host with the code and the assets on its disk over a minute before it rises.

## Which hosts are told

| Option | |
|---|---|
| Those that are invited | They already compiled while their bases arrived. Under a fast sky that is a second or two before they are needed |
| All that are in range, or will be | It would also cover a repair or an operator's move. But most hosts that pass are never used, and each would be sent up to 2 GiB |
| **Ask placement what it would advise the next sources** | Chosen: within a minute, and over three handovers at most. A wrong guess wastes one fetch, which the host keeps for a day |

The hint is a message between hosts' processes, outside the protocol: nothing depends on it, and the simulator need not know of it. Apps under 128 KiB, such as the reference app, send none and keep no code.
A hinted host writes to its disk only, so a hint takes no memory from the sessions that are there.

## Whose code is run

This was first built in [commit `b38d524f`](unreleased/README.md), and the figures above are from there. They were not measured again.
There a file of code ended in a plain checksum, so whoever could write to the base directory could have a host run anything, outside the sandbox.

| Option | |
|---|---|
| Rely on the directory's permissions | Until now a stranger's file there could at worst be a wrong app. Disks are also restored from backups and copied between machines |
| A key in the directory | It would be copied or replaced along with the files |
| **A key made from the host's credential** | Chosen. It is elsewhere, survives renewals, and whoever has it is the host anyway |

The key also covers the bundle, the engine and the program's file, since another build may rewrite modules differently. That file was known by its length and its modification time in seconds,
which reproducible packages set to a constant. It is now known by its change time, which nobody can set. So a reinstallation compiles each app once more.

## Waiting for it

A trial deployed an app and created its session at once, and then waited with no word of why. `statite deploy --wait` asks each host until it has compiled the app. The call answers at once and starts the work if nothing has,
so it also covers a host that had the bundle already, but has since been upgraded. A host that cannot compile the app or store its code gives the reason.

## What was not done

- **Sending machine code between hosts, or from the operator.** It would remove the second compilation, but processors differ, and whoever sent it could run anything on the receiver.
- **Admitting the module while the founders compile it.** It would save up to 2.4 s of the 5.8, but hosts would then spend up to 1.25 GiB and minutes on modules that are about to be refused.
- **Threads in the host's own process.** Wasmtime's pool would stay for good, one thread for each core, so only the compiler's process turns them on.

More threads take more memory, and a module's admission must not depend on the machine. So one that reaches the limit is compiled again on two threads.

K5's case passed on 12 cores that had nothing else of ours, and failed under a load of over 100. It still depends on the machine, so it still decides nothing.
