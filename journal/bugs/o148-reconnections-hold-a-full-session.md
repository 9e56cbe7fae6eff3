Open. **O148: in a nearly full session, a client that confirms nothing holds up the others by connecting again and again.** Nothing is lost.

## How it showed
Found by a tester of [O135](o135-reconnections-end-a-slow-client.md)'s fix, and it shows on the code from before that too. Four clients were away with 27 MB each. A fifth confirmed nothing, and connected again every 2 s.
A sixth offered 100 inputs a second, and had about five a second acknowledged.

## Cause
A nearly full session waits for any client that has confirmed something in the last 10 s. Each new channel starts that time afresh.

## Fix
None has been tried. The source would have to keep the time of a client's last confirmation from one channel to the next.

## Cost
None.

## Tests
Expected to fail: `audit/cases/run O148`.

## Attacks
None, since there is no fix.
