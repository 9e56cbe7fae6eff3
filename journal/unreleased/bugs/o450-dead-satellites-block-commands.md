*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **O450: satellites that had long been dead made `status` and `session list` fail, and stopped `create`, a plain `close` and the removal of a host.**

## How it showed
Found by running the commands on a constellation with 3% of its hosts killed. `status` failed at once. The others failed once both stations of any one site had restarted.

## Cause
`status` failed for any two silent hosts, by a rule from before stations ([O28](../../bugs/o28-status-misses-a-silent-crew.md)). A restarted station vouches only for hosts that have listed their sessions to it, which a dead one never does.
About 25 hosts are near a site, so two of them are dead a sixth of the time, and among 40 sites nearly always somewhere.

## Fix
`status` uses the stations' rule. In a cluster of over 64 hosts, a silent host counts only if it was near the site already when it was last heard, and when the stations started.
Its neighbours in the book report the first, and the stations the second. [finding-sessions.md](../finding-sessions.md#dead-satellites) has the other rules that were considered.

## Cost
A satellite that died on this pass still counts for up to ten minutes, and so does one whose neighbours have just restarted.

## Tests
`audit/cases/large_clusters.py`. The first fix took every host that a command had not needed to ask for a silent one, so only the first command after the restart worked. That case found it.
