Fixed. **H15: on a link below about 290 kbit/s the JavaScript client never got an output of 64 KiB,** nor any after it.

## How it showed

Found by a tester of the clients and connectors.

At 192 kbit/s it made 20 connections in 40 s. The case is `audit/cases/clients/large_output_on_a_slow_link.py`.

## Cause

A WebSocket shows only whole messages. The client took 1.8 s without one for a lost terminal, and each new connection began the same output again.

## Fix

Each connection that was served, and is given up without an output, doubles the silence that the next may have once it is served, up to two minutes. After 10 s of steady messages it is 1.8 s again.
The client repeats its confirmation meanwhile, or the terminal would hang up after 10 s. It still reports `unreachable` after 1.8 s, since it cannot tell. `terminal-protocol.md` has the rule.

## Cost

A terminal that hangs within 10 s of such a silence is left later.

## Tests

The case got no output without the fix. See also "an output that takes long to arrive…" in `headset/test/client.test.js`.

## Attacks

A tester sent three outputs of 64 KiB between small ones, at 48 to 192 kbit/s, with and without a close. All arrived. The Rust client was not tried on a slow link.
