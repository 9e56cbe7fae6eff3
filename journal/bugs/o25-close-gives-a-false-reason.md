Fixed. **O25: a close that waited for a silent client said that it waited for "its last entry to be committed".** That points the operator at the hosts.

## How it showed
Found by the audit's seed 330009, in which a client behind a terminal did not read while `session close` ran. The terminal gives such a headset up after 10 s, and the source then waits for it for 2 s more. So the command's wait of 10 s ended in those 2 s.

## Cause
The state named only the clients whose hellos the host still had. The source also waits for those that have just fallen silent.

## Fix
If no connected client lacks outputs, the state names the silent ones that the source waits for. The wait itself stays: a headset that does not read cannot be told from one on a slow link, whose outputs must not be deleted ([O11](o11-close-loses-outputs.md)).

## Cost
None.

## Tests
The story `a_close_names_the_silent_client_that_it_waits_for` found no client named.

## Attacks
On real hosts, a terminal was frozen during a slow download and the source was restarted. Each of four short closes named the silent client, and the next found the session closed.
