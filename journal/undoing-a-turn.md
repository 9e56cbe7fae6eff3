# Undoing a failed turn

For five seconds after a turn has failed, the source keeps a checkpoint of the app. A further failure is undone from that, so failures in a row cost one copy and not one each.

## The problem

A failed turn leaves the source's copy half changed. The session fences to a projection, which costs milliseconds, but the old source needs seconds to build a copy again. With two hosts in range, a second
failure left none, and every client was refused for one client's bad inputs. Three simulator seeds (9428428, 40098731 and 50010668) ended with a crew that had not recovered 20 s after its last fault, all for this reason.

| Option | |
|---|---|
| Keep an undo log of every turn's writes | Not tried. Every input of every session would pay for it |
| Always keep a second instance on the source | Not tried. It doubles every source's memory and turns |
| Patch the half-changed copy from a donor | Not tried. Each failure would still stop the session for a cut, two passes of hashing and a round trip, and it needs a donor |
| **A checkpoint, only after a failure** | Chosen. It costs nothing until an app has failed, and needs no other host |

## How

`protocol/src/undo.rs` takes the checkpoint before the first turn after a failure, and keeps the entries since. To undo, it makes a new instance around the checkpoint, because memory cannot shrink, and replays those entries
with the failed event left out. That is what a projection does, so the usual digests check the result. The next turn takes a new checkpoint.

Each checkpoint stops the session for as long as copying its memory takes, and doubles that memory meanwhile. The simulator charges 2 GB a second. A host that cannot map the memory takes none, and loses its copy as before.

## What is left

The first failure still costs a copy. If no other host in range is hot just then, clients wait while it is rebuilt.
