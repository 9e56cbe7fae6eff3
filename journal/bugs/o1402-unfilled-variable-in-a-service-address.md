Fixed. **O1402: `check` accepted `http://${HOST}/x` as a service's address.**

## How it showed
A tester of `193c9407` saw it. The session could be created, and its effects then waited for ever.

## Cause
The standard for URLs allows `$`, braces and other signs in a host's name.

## Fix
A new manifest's host has only letters, digits, hyphens, dots and underscores, once it has been converted to ASCII. Stored manifests are read as before.

## Cost
None.

## Test
`a_service_must_be_a_valid_url_unless_it_is_already_stored`, which failed without the fix.
