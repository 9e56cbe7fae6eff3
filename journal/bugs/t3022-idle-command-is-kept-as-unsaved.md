Fixed. **T3022: a plain close could not close an idle WASI command that polled with a timeout. It stopped as `unsaved`, with one false "unfinished input" for each client.**

Found by a model that tested the fixes since `58693543`, which closed it.

## Cause
A close gives every client of a sleeping command a ticket, only so that it is told `discarded`. Since the fix of [O2769](o2769-close-abandons-inputs.md), `Ledger::owed` counted every ticket as an unfinished input.

## Fix
The entry that closes such a command has `Note::CommandStopped`, which says whether it has input left to read. That counts as one unfinished input, and its tickets as none. Clients are told `discarded` as before, and old logs replay as they did.

An earlier attempt tried to tell a program that polls its input from one that sleeps before it answers. The state does not say, and it would not settle the question if it did: an event loop polls its input while an answer is due, and a clock only sleeps.

## Cost
It needs version 7. A program that has read a line and sleeps before answering is closed without a save, as in `58693543`.

## Test
`audit/cases/run T3022`
