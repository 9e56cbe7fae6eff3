Fixed. **O202: hosts that are restored from a backup from before their site had stations do not ask them.** `cluster seed-stations` then gave up acknowledged inputs, and `session resume --accept-loss` reopened a closed session.

## How it showed
Found by the independent check of `df3344e3`, with the backup that anybody would make before upgrading. `status` said both "2 of 2 stations answer" and "farm has no station to say how far it had got".
`seed-stations` exited with 0, and the session served without an input that both stations had noted.

## Cause
A host's configuration is on its disks, and goes back with them. Stations take versions from hosts and give them none, and neither command looks at whether the hosts have the operator's.

## Fix
Both commands refuse while the session's source lacks a station that the operator's configuration lists, and say to run `cluster apply`. Such hosts confirm nothing without one of them.
That did not stop an operator whose own cluster file is as old. So a host now asks any station that it does not list for its configuration, as soon as that connects.
If the stations are down too, nothing that runs has heard of them, and the cluster is the same as one that never had any.

## Tests
`audit/cases/run O202`.
