Open. **R141: a planned handover during a recovery starts its 2 s for objections afresh.** A session can then take over the 5 s of promise 17 to reopen. Nothing is lost.

## How it showed
Found by the independent check of `e18821d0`, in one of 104 power cuts. Two bystanders were dead. The crew re-formed after 0.4 s, and its source was hot after 1.2 s.
It was about to set, and handed over after 2.95 s. Its successor confirmed the log 2.09 s later, and the client was served after 5.3 s.

## Cause
Each source counted the 2 s from its own first look at the recovered log.

## Fix
Since `23473d4f` a source counts them from when it joined the recovered crew, which covers the cut above.

**Still open:** a successor that joins during the recovery waits 2 s of its own. So does the first host in range of a crew that has set.

## Tests
`audit/cases/run R141`, in a sky that forces several handovers. Reopening took 6.4 s and 6.5 s before the fix. After it, it took 5.1 s in one run and under 5 s in another, so the case is advisory.
