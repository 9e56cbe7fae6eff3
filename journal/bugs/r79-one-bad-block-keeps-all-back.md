Fixed. **R79: nothing was taken back from a kept log while any of its frames was still refused, whichever session's it was.** The fix of [R54](r54-passing-read-error.md) left this.

## How it showed
Found by a tester of that fix.

One disk was lost. Another refused a session's note for a while, and some frames of another session for good. The first session stayed `recovering` although all of its log could be read again,
and the host's warning advised deleting the kept log.

## Cause
A kept log was used only once all of it could be read.

## Fix
That is asked only before it is deleted. Each session is taken back as soon as it is whole there, as an ordinary start would judge it.

## Cost
None known.

## Tests
`audit/cases/run R79`, which failed with "the acknowledged note is gone".

## Attacks
Only its author's: the runs in [R78](r78-kept-log-shares-files.md)'s file, again with this fix.
Someone else read the change, and found no way round it.
