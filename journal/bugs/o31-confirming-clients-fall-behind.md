Fixed. **O31: with no fault, headsets that confirmed all that they got were ended as `fell_behind`** with 12 MiB unconfirmed.

## How it showed

Found by a tester of the clients and connectors.

An app sent 210 outputs of 60 KB to each of 15 headsets on links of 10 Mbit/s, and three were ended. The case is `audit/cases/clients/prompt_clients_fall_behind.py`.

## Cause

The ledger drops its largest client when it holds 128 MiB for all together, which 16 clients reach at 8 MiB each. Back-pressure looked only at one client's 16 MiB.

## Fix

From 112 MiB in all, no turn runs while a client with over 1 MiB unconfirmed has confirmed anything in the last 10 s. So the total is passed only through clients that are away or have stopped
confirming, and one of those is the largest. Waiting for those too would let four of them stop a session for good. `terminal-protocol.md` now states that limit, as `protocol.md` did.

## Cost

Near the limit, a session runs at the pace of its slowest confirming client.

## Tests

The case ended three headsets without the fix.

## Attacks

A tester filled a session through five connected clients that confirmed nothing. A client that was away with one byte was dropped first, since being away outranked any size.
What is held for one that is away now counts 32 times instead. The case's `one_that_is_owed_nothing` shows it.

On a busy machine `fifteen` passed without the fix too, so `fifteen_whose_links_begin_slowly` waits for the session to fill.
