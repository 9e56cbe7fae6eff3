# Entries that rot while a host runs

Entries that cannot be read stay in the log as a marked gap, and everything around them is kept. The member reports that it has no base until it has one from
after the gap, and then trims the gap away.

## The problem

Segments are reclaimed oldest first, by carrying forward what pins them. One flipped bit under an idle session made that fail for good, so the log of every session on the host grew
without bound. Health said ok, and the crew went on counting the host as a disk that held the session. A restart would then have dropped all of the log after the damage.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Cut the log at the damage, and rejoin as after a restart | It throws away readable entries, of which this may be one of two copies. It also gives up a vote, which stops a crew that already lacks a member |
| Fetch the lost entries from a peer | It needs new messages, and the peer may have trimmed them |
| Trim through the damage at once | The store does not know what is committed, and the old base would go before there was a new one |
| **Keep the log's length, and stop trusting bases from before the damage** | Chosen |

The protocol already handles a voter that has a log and no base. It is not counted for trimming, for releasing a former member or as a holder in a recovery, and it saves a base from its live copy or fetches one.
So the change is one condition on which bases a log can continue (`member/damage.rs`).

The log keeps its true end, so a recovery still finds the newest entries. If another host can read across the gap, the two together restore everything. If none can, the session is refused, and
nothing is deleted.

The store looks for frames beyond a damaged one, sector by sector, so a session loses only its entries in that frame. It reads twice before it marks anything, and marks nothing if the disk refuses the whole file.
It then clears the segment out at once, since reopening stops at damage, and deletes the file instead of reusing it.

## A run

Three real hosts, with one bit flipped under an idle session on the second. A busy session then logged 457 MiB. Each host's log files took 52 MiB at each of four looks, the reserve
included. The damage was logged once, and the host was healthy at the end.

## What is left

- Checking a log before it is needed, and damage that is first found on reopening, came later: see [H9](bugs/h9-full-base-disk-unnoticed.md) and [R2](bugs/r2-damage-taken-for-a-torn-tail.md).
- The simulator does not draw this fault. Five stories cover the protocol's part.
