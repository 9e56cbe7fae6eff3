# Details moved from the manual

The pages for apps' authors described tuning that no app relies on. It was moved here, word for word, to shorten them.
The rest of those pages is the contract with apps, and was left.

## Compiling on hosts

A module of 128 KiB or more is compiled on half of the machine's cores, up to 16. A host compiles it as soon as it gets it, and keeps the code on its disk if that has room, so a restart does not
compile it again. `statite deploy --wait TIME` waits for that. If an app has such a module or [large assets](../docs/manifest.md#large-assets), the hosts that placement expects to use in the next minute
fetch and compile it before they are invited, unless their disks are short of room.

Hosts allow a quarter more memory and ten times as long. A host that fails all the same keeps the reason in a `.refusal` file beside its bases, and does not
try again for 10 minutes, even if it restarts. If the compiler was killed or could not start, it waits 1 s. Each further failure doubles the wait, up to a day, or up to 30 s if it was killed or could not start.
Deleting the file ends it.

## Collecting garbage in a JavaScript app's second try

If it was time that ran out, and that collection took over half of `turn_time`, the second try collects only if memory is short, or if most of the heap was garbage. Quicker collections are made as usual until they add up to that half, and garbage may then take a third of the free memory between them.

## Why no JavaScript handler is ended

The runtime never ends a handler for waiting, since a long poll looks the same as a queue whose loop has died. Both are `pending`, and `statite session show` counts them for the operator.

## Placing sessions that have jobs

A source measures the cores and memory that its jobs take. Placement prefers hosts that have those cores to spare, and avoids one on which a worker would need over one and a half.
A host declines a new session that would take what its sessions' jobs use.

## Which chains of jobs a successor warms up

It expects each chain to last as long as the one before

## Transient outputs on a slow link

A watcher whose link stays too slow is kept closer than that. Once an output has been dropped, and until its track has nothing waiting, others wait only 0.1 s if a later one that is not dependent can replace them.

## How many live inputs are on their way

They wait only for the live inputs that are on their way already, and the client keeps those few, whatever the buffers on the way would take:

| Live inputs | May be queued on the slowest link |
|---|---|
| Over 2 KiB, all parts together | 16 KiB and one part. A frame of 300 kB then takes about six round trips |
| Smaller | 32 KiB, and what the link carries in 100 ms |

On a link that stays full, one round trip's worth more is queued once a second.
