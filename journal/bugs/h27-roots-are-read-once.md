Fixed. **H27: a host that once failed to read its trusted certificates sent no effect over HTTPS until it was restarted.**

## How it showed
Found by a tester of the clients and connectors, by reading. With real hosts, the file was missing for the first 2 s, and no effect was sent in the next 20.

## Cause
The certificates were read once for the whole process, whatever came of it.

## Fix
Each session reads them for itself, and again after a call has failed in TLS.

The first attempt read them again only while there were none. The case still failed, since the machine's other certificates had been read.

## Cost
Each attempt to call an untrusted service reads the certificates again.

## Tests
`roots_cannot_be_read_at_first` in `audit/cases/effects/slow_handshake_wedges_effects.py`, which failed without the fix.

## Attacks
By someone else, on real hosts: the service changed to a new authority between two effects, with handshakes of 0.5 s, and the file followed 2 s later. Every effect was answered in order.
