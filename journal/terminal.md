# A terminal that stores nothing

## The problem

A headset needs one fixed address, and killing the terminal must lose nothing. A terminal that acknowledged inputs or confirmed outputs
by itself would need a disk, and would become a fourth replica with no vote. So the headset holds the client's state, and the terminal
starts a new client from that state on every connection. Three things followed that I had not foreseen.

- **The digest.** Recovery asks a client to prove what it saw, by a chain of XXH3 over its outputs. No headset should have to implement
  that, so the terminal sends the running digest with each output, at 8 bytes each, and the headset hands the last one back.
- **Back-pressure cannot be TCP's.** If the terminal stopped reading when its buffer was full, it would also stop reading confirmations, and a
  session that is congested by unconfirmed output waits for exactly those. The protocol has a window instead, which the headset keeps.
- **Opening afresh.** A fresh open is refused if the client number has been used. Had a headset sent inputs before it knew that it was
  served, a lost connection would leave it unable to say which kind of open is true. So it sends none until its first `moved`.

## What killing it found

The first run of `crates/cli/tests/headset` stuck at input 63,451: acknowledgements flowed after the terminal's restart, and outputs did not.
The source's record of what a client has received only ever advanced. The dead terminal had received outputs that never reached the headset, so
the source thought them delivered, and the new client waited at the gap until 4 MiB of unconfirmed output stopped the session's inputs too.
A change of host would have cleared it. Now a hello that reports fewer outputs rewinds the source, down to what was confirmed.

## A check that was wrong

The browser test first watched frames through DevTools, and one run failed with hundreds of receipts out of turn after a reload. Run side by side over 25
reloads, DevTools missed frames at 19 of them and a check inside the page at none: DevTools drops the last frames of a page that is unloading.
The check now runs in the page, and no longer tolerates a repeat after reconnecting.

Drawing also had to leave the page's thread. With software rendering the slowest input of each 100 ms showed about 50 ms, and from a worker
about 10 ms. Both are read off the page's chart, the first on a busier machine.
