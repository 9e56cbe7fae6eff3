*This is about commit `b38d524f`, which [was never released](../README.md).*

Open. **R553: a session can fork, and so lose acknowledged inputs, if a station forgets that it granted a recovery without some voters.** No release had this. It has been seen only in the model, where `doing_without_voters_fails_only_if_a_station_forgets_afterwards` shows it.

## Trigger
All of these, in order:

1. One of a crew's disks is put back, and another of its hosts is silent. Or two of its disks are emptied.
2. The session recovers without those voters, and both stations grant that.
3. One station's disk is put back or emptied.
4. The crew that was shut out reaches that station. Either it was running where no station had heard from it since it moved, or one of its notes was still on its way.

With an operator's `session resume` for two hosts that are only cut off, the old disk is not needed.

## Cause
[Recovering without some voters](../missing-voters.md#what-does-not-hold) brought it in. A recovery used to wait for a silent voter, so the fork took two bad disks beside the station's. A silent voter now counts as one of those.
That is the price of a plane's power cut which needs nobody while some satellites stay dead.

## Ways to close it
Neither has been built.

| | Cost |
|---|---|
| A silent voter always needs `session resume` | A command after each power cut in which a crew's host dies for good. The operator's form remains |
| A station that has restarted notes nothing until it has the other's grants | A site stops if one station restarts while the other is down |
