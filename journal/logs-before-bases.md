# Logs go before bases

## The problem
Logs and bases shared first-in, first-out queues, and donors kept those short by probing. That takes a few round trips, cannot tell jitter or a busy host from a queue, and fails just when a link is fullest.
A dropped log then makes a follower look silent. It is replaced, and its replacement needs another base over the same link. One dry run of draw 100 passed over 21 hosts in that way, and moved 35 bases where 24 do.

## The design
`link_priority` in the sky says that routers honour a DSCP mark. It is off by default, since it is a fact about the network and not a choice.

- Only the pieces of transfers are marked, as Lower Effort. Marking logs up would need every other sender to change, and networks often clear marks that ask for more.
- Three more code points select spare routes. Under orbits most satellites on the way run no host, so relays cannot do that.
- A donor sends at the pace of its deadlines, and nothing probes. A route's window shrinks under heavy loss. Pieces then wait for it, and the next go over the next route. So a spare route is used only when the quickest is full.
- Stripes stay for thin links between planes, where there are more than four.

The emulator's link is two clocks. An unmarked packet waits by the first, and advances both. So a marked packet that is already admitted is not delayed by a later unmarked one, and the next marked one pays.

## Results
Dry runs, with refusals and late successors for each seed.

| Draw 100, at a load of 0.9 | Seeds 1 to 4 |
|---|---|
| Without priority | None. With the draw's own seed, 0 to over 5 refusals, depending on unrelated changes to the protocol |
| With priority, at first | 3 and 3, 3 and 1, 2 and 5, 2 and 2 |
| With priority | None |

The first guess about the second row was that the dry run's model of a full queue left links idle. It was a bug: a relay took its next wake-up from its next probe, and so had none. One link carried 25 s of traffic where the others had 73 to 112.
