Fixed. **O941: a manifest with tabs or quoted keys built a JavaScript app without its grants.**

Found by the tester of apps and SDKs. Each input that set a timer failed with advice to grant `timers`, which the author had done.

## Cause
The build script read TOML with `grep`.

## Fix
`statite` gives the build command what it has parsed, in `STATITE_GRANTS`. When the script is run by hand, it uses Python's TOML parser.

## Cost
A build by hand needs Python 3.11, or that variable. An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run O941`.
