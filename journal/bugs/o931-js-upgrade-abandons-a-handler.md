Fixed. **O931: an upgrade silently abandoned a JavaScript `start` or `joined` that was still waiting.**

Found by the tester of apps and SDKs. The handler awaited a slow service, the upgrade exited with 0, and the session served for good without what it was fetching.

## Cause
Only the handlers of inputs were known to the host.

## Fix
The prelude keeps the promises of the other two. If one is pending after the export, the runtime calls `turn_continues`. That call in `statite_export` now refuses the upgrade, in any language, unless the operator gives `--fail-unfinished`.

Running the handler again in the new version was rejected, since it would repeat the handler's effects.

## Cost
An app whose `start` never returns needs `--fail-unfinished`, unless it leaves its loop unawaited. The upgrade's wait of 0.5 s is only for inputs. An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run O931`.
