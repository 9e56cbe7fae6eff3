Fixed. **O935: in JavaScript, after `continue`, a closure saw the wrong loop index.**

Found by the tester of apps and SDKs. The brake failed its check, and the client was told "redo bolts".

## Cause
QuickJS-NG 0.18.0 makes the next pass's variables at the end of a `for` loop's body, and `continue` jumped past that.

## Fix
`sdk/js/build.sh` compiles a copy in which `continue` jumps to the end of the body.

## Cost
QuickJS is no longer unmodified: two lines must be looked at when its version changes. An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run O935`.
