Fixed. **H37: `apply` took a catalogue that left a session on satellites with no link to the others.** It was then out of range for most of an orbit. Nothing was lost.

## How it showed
Found by a tester of the commands, who raised the source and its successor by 10 km.

## Cause
Shells and links are inferred afresh from each catalogue. The check for stranded sessions asked only whether some host would be over the site.

## Fix
It also refuses a sky in which no link would lead from a session's source to any host over its site, where one does in the present sky. That is looked at for each of the next ten minutes.

## Cost
Up to twenty searches of routes for each session and host overhead, when the sky changes. A session that moves to such satellites after the check, or with `--force`, is stranded as before.

## Tests
`two_satellites_are_raised` in `audit/cases/configuration/new_elements_strand_a_session.py` failed with "`apply` exited with 0" without the fix. It has the finder's set-up and demand.

## Attacks
A tester raised the source alone and with its successor, which was refused, and all satellites, a distant one or only the successor, after which the session was served. The case as first written was weaker than the finder's: a warning with exit status 0 would have passed, and so did any run in which the source had moved.
By another tester's reading, the case now has the finder's demand, and is stricter in that its control must not be refused.
