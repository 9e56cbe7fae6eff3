Fixed. **O34: a command's blocking write was cut short where its turn reached 1 MiB.**

## How it showed

Found by a tester of the clients and connectors.

A program that did not loop on short writes lost two of 70,001 lines, and its client got lines that it never printed. The case is `audit/cases/apps/command_write_is_cut.py`.

## Cause

A write blocked only if its turn had no room at all. Otherwise it returned what had fitted.

## Fix

It blocks until all is written. The process keeps how much went out in earlier turns.

## Cost

One more field in a command's image.

## Tests

The case lacked lines without the fix. It now also makes one write of 3.7 MB from three buffers.

## Attacks

A tester made writes of up to 9 MB from four buffers, some empty or ending at exactly 1 MiB, between failing lines, moves, killed sources and power cuts. The client got every byte once.
