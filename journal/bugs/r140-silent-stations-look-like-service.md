Fixed. **R140: with both stations silent, a session moved without end and was called `serving`.** Nothing was lost, but `status` exited with 0 while nobody was served.

## How it showed
Found by the independent check of `668d8aba`. Both stations were killed, and the source then changed, by a restart or a planned move. The session went to and fro between two hosts,
15 times in about 4 s, each time because "a client could not hear the source". `session show` said `serving` in 39 of 40 looks. Without a change of source it stays put, and says what it waits for.

## Cause
From reading: a source knows that a move cannot help only once no station has answered it for 500 ms. A new source acts on its client's complaint sooner than that.

## Fix
A source does not count as serving until a station has noted something of its term (`568e390d`).

## Tests
`audit/cases/run R140`.
