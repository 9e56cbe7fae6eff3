Fixed. **O1005: JavaScript did not find a module by a path such as `./lib/../counter.js`.**

Found by a tester whose script was lost, so the case was written again from its report.

## Cause
QuickJS resolves only the `.` and `..` at the start of a path, and leaves the rest to a file system. Assets are found by their exact names.

## Fix
The runtime resolves the whole path, so each module has one name and is loaded once. A path that leaves the assets finds nothing.

## Cost
An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run O1005`.
