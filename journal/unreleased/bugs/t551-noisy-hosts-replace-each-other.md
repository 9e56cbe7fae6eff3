*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **T551: on busy machines with no fault, sessions kept leaving hosts that had had one bad second.** No release had this.

## How it showed
In [the first run of the North Sea](../fleet-600-again.md), 332 of 770 moves were for a source that was too slow. Their bases made the machines busier still.

## Cause
Hosts are compared by their worst delay of the last second or two, and a source left after 240 ms of excess waiting. Among machines that all stall now and then, some host is always four times worse than another for that long.

## Fix
Each host keeps a mean, over 10 s, of what even the quickest follower adds. Patience grows with that. The same run then had 35 such moves, and a later one on the same number of machines 102.
The test is `lasting_noise_adds_patience_and_one_bad_second_does_not`. It covers the measure, and no test covers the whole effect.

## Cost
Among noisy hosts, one that really limps is left some seconds later. Where followers add under 6 ms nothing changes.
