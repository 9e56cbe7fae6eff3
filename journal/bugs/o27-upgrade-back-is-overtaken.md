Fixed. **O27: `session upgrade` said that the old version ran already, while an interrupted upgrade was about to replace it.** It exited with 0, and seconds later the session ran the new version.

## How it showed
Found by a tester of the operator's tools.

`audit/cases/upgrades/upgrade_back_is_overtaken.py` gives up on a slow upgrade, and at once upgrades back to the old version.

## Cause
The command compared its bundle with the committed one. It did not ask whether another upgrade was pending or running, or whether that host was still the source.

## Fix
A source's status says whether its version is settled: it holds the lease, and no upgrade is pending, running or waiting for its commit. The command says "already" only then. Otherwise it waits, and upgrades if the version has changed.

## Cost
One flag in a session's status. Such a command waits for the earlier upgrade, or 3 s for its request to lapse.

## Tests
The first case, which failed with "the last command said … already, and the session runs" another.

## Attacks
Two upgrades to different versions ran at once 25 times under load, five of them with a restart of the source. Nothing was found. With hosts frozen the command said that the outcome is unknown, but overran its wait ([H14](h14-waits-that-overrun.md)).
