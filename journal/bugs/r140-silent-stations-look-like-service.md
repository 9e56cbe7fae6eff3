Open. **R140: with both stations silent, a session moves without end and is called `serving`.** Nothing is lost, but `status` exits with 0 while nobody is served.

## How it showed
Found by the independent check of `668d8aba`. Both stations were killed, and the source then changed, by a restart or a planned move. The session went to and fro between two hosts,
15 times in about 4 s, each time because "a client could not hear the source". `session show` said `serving` in 39 of 40 looks. Without a change of source it stays put, and says what it waits for.

## Cause
From reading: a source knows that a move cannot help only once no station has answered it for 500 ms. A new source acts on its client's complaint sooner than that.

## Tests
`audit/cases/run R140`.
