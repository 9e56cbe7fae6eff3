Fixed. **O45: two `session create` commands with one name both succeeded.** Every later command refused that name as ambiguous.

## How it showed
Found by a tester of the operator's tools.

`audit/cases/stations/one_name_for_two_sessions.py` runs two at once.

## Cause
Each found the name free before either had founded its session. Nothing holds a list of names.

## Fix
The command asks the hosts again once its session exists. If another has the name, it fails and gives both ids. So at most one succeeds, and both may fail.
It deletes neither, since a client may already have opened one by that name.

## Cost
One more call to each host that answered the first survey.

## Tests
The first case, which failed with "both succeeded".

## Attacks
Of four commands at once on six hosts, none succeeded, in each of four rounds. A name could be used again straight after a plain or a forced close.
