Fixed. **T19: a watcher with a backlog on a slow link stopped the technician for 1 to 2 s at each planned handover.**

## How it showed
Found by an independent review of `bf8c219`, with a watcher on 2 Mbit/s that was 28 MB behind.

## Cause
Every turn waits for a prompt client that has over 16 MiB unconfirmed, so that a burst cannot get it removed. On a new channel any client seems prompt for a second or two. So each handover, and each reconnection of the watcher, stopped the session.

## Fix
For a channel's first 5 s, turns wait for its client only once the backlog that it came with has grown by a quarter of what is left before its removal.

Taking a new channel's client for slow was rejected: a prompt client would be removed if a handover fell in a burst. So was an allowance with no end in time, since a producer that never lets up would add to it at each handover.

## What is left
A watcher whose backlog grows that much within the second or two still holds the session up for the rest of them. It is then seconds from its removal. Outputs that a slow client may miss are the remedy for that.

## Tests
`a_client_that_is_far_behind_does_not_hold_up_every_new_source` allowed a wait of 1,300 ms, and now allows 200. `every_turn_waits_for_the_only_client_while_it_connects_again` demanded the stop beside a client that keeps up. It now demands it only once the backlog grows.

The review's probe, on real processes, then showed a worst round trip of 35 ms.
