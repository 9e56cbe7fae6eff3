Open. **R141: a planned handover during a recovery starts its 2 s for objections afresh.** A session can then take over the 5 s of promise 17 to reopen. Nothing is lost.

## How it showed
Found by the independent check of `e18821d0`, in one of 104 power cuts. Two bystanders were dead. The crew re-formed after 0.4 s, and its source was hot after 1.2 s.
It was about to set, and handed over after 2.95 s. Its successor confirmed the log 2.09 s later, and the client was served after 5.3 s.

## Cause
Each source counts the 2 s from its own first look at the recovered log.

## Tests
`audit/cases/run R141`, in a sky that forces several handovers. Reopening took 6.4 s.
