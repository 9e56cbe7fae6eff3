Fixed. **R96: backups were put back while a newer client was present, and the session served without its 20 acknowledged inputs.**

## How it showed
Found by the independent review of `bf8c219`. The client had joined after the backup, and had only reconnected.

## Cause
A client that the recovered log does not know needs a seal to object, and its seal was lost with its connection.

## Fix
The [stations](../stations.md) have noted those inputs, so the recovery waits for an operator whether or not anyone objects.

## Cost
That of stations.

## Tests
`audit/cases/clients/present_client_cannot_dispute.py`. Three of its four cases failed.
