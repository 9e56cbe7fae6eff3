Fixed. **H19: sessions that hosts had served together did not all come back after a power cut.** The largest was refused memory on every host, for good. [H3's fix](h3-memory-limit-only-at-admission.md) brought this in.

## How it showed
Found by a tester of the core.

`audit/cases/sessions_fit_only_in_one_order.py` grows one session to 100 MiB on hosts of 256, adds sessions of 12 MiB, and restarts every host.

## Cause
Each copy left room to cut a base from itself, and not from the others. So a large copy fitted before small ones, and not after them.

## Fix
Loading, growth and admission all leave room to cut the largest copy, which does not depend on the order. That also keeps a host within its limit while it cuts that copy.

That alone failed. `session create` declared no memory, so hosts admitted sessions that they could not build, and after the restart those took the room. It now declares the module's initial memory.

## Cost
A host with fewer than about four large sessions admits less. In the case, four small sessions fit where eight were admitted.

## Tests
The first case, which failed with "the host cannot spare 100 MiB". It first demanded that all eight small sessions were admitted, and now creates them for as long as they are. `whether_copies_fit_does_not_depend_on_their_order` has the rule.
Two unit tests of admission expected hosts to take sessions that left no room for that cut, and now expect them to decline.

## Attacks
None yet.
