Fixed. **O1305: `revoke host 99` exited with 0 in a cluster that had no such host.**

A tester noticed it, and left it as a lead. The intended host stayed trusted, and the number could never be used.

## Cause
The number was not checked.

## Fix
It must be in the sky, be revoked already, or be a removed host that still counts. One that left earlier is revoked by an edit of `revoked.hosts`, as the error says.

## Test
`audit/cases/run O1305`.
