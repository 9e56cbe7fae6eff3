Fixed. **X7: the documented set-up sent headsets' tokens across the site's network unencrypted.**

Found by a review of the documents and the journal.

## How it showed
The commands in `docs/stations.md`, `docs/operating.md` and `--help` listened on an address of the local network, and said nothing of TLS. Whoever reads a token there is that client.

## Cause
The headsets' WebSocket has no TLS, and `--listen` took any address.

## Fix
`statite terminal` and `statite station` refuse an address beyond loopback, before they open anything, unless they are given `--allow-unencrypted`.
The documents listen on loopback, and [show the proxy](../../docs/terminal-protocol.md#security). The WebSocket itself still has no TLS.

## Cost
A terminal or station that listened beyond loopback does not start until it has a proxy or the flag.

## Test
`audit/cases/run X7`.
