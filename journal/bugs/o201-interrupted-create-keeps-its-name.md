Fixed. **O201: an interrupted `session create` left a session that never existed, and that was reported as `missing`.** `status` failed and the name was refused until `session close --force`.

## How it showed
Found by the independent check of `e18821d0`. Of 30 commands that were interrupted at evenly spread moments, two left such a name.

## Cause
The name is recorded at the stations before the crew is founded, and only the command itself takes it back.

## Fix
If its founders answer and hold nothing, and no station has a mark, the session is listed as `unstarted`, and `status` and `token` leave it out. A command that wants its name looks again after 5 s, and then records it as closed.
That deletes nothing, in case the first command was only slow. A creation that all three founders refuse takes its name back itself.

## Tests
`audit/cases/run O201`.
