Open. **R130: a session whose log is slow to replay reopens later than 5 s after a power cut.** Nothing is lost, and no operator is needed.

## How it showed
In the simulator, a host that took 25 ms a turn was still replaying 218 entries 5 s after the power came back.

## Cause
A member saves a base when its log has grown by so many bytes, whatever replaying them would cost. A recovery is not confirmed until a copy has reached the log's end.

## What would fix it
Saving a base when the turns since the last one have taken a few seconds. Until then the simulator [leaves replay out](../simulating-stations.md) of the 5 s.
