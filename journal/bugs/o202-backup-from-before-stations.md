Open. **O202: hosts that are restored from a backup from before their site had stations do not ask them.** `cluster seed-stations` then gives up acknowledged inputs, and `session resume --accept-loss` reopens a closed session.

## How it showed
Found by the independent check of `df3344e3`, with the backup that anybody would make before upgrading. `status` said both "2 of 2 stations answer" and "farm has no station to say how far it had got".
`seed-stations` exited with 0, and the session served without an input that both stations had noted.

## Cause
A host's configuration is on its disks, and goes back with them. Stations take versions from hosts and give them none, and neither command looks at whether the hosts have the operator's.

## Tests
`audit/cases/run O202`.
