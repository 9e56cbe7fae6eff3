Fixed. **O926: after the upgrade from `bf8c219`, a service at `/farms[7]` was never called again, and the app could not be upgraded.**

Found by the tester of the operator's tools.

## Cause
The host answered 403 itself for any departure from URL syntax, although only a bad host or port sends a call astray.

## Fix
The host checks only the host and the port. A new manifest may have any character in its path that the HTTP client sends, so the app can be upgraded too.

## Cost
None. An address with a bare `%` or an empty port is called, but is still refused in a new manifest.

## Tests
`audit/cases/run O926`, from saves that `bf8c219` wrote.

## Is the changed test as strict?
A model that had not written it compared it with the earlier one. It was not, since a restored save skips the conversion of disks, the recovery and the client's return.
`with_brackets_on_the_earlier_releases_disks` restarts hosts on directories that `bf8c219` wrote. That build had another version string, and more features of three dependencies.
