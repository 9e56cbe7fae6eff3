Fixed. **O938: a JavaScript string could leave as bytes that are not UTF-8.**

Found by the tester of apps and SDKs. The app that `statite new` makes cut a note within an emoji, and sent `ED A0 BD`. Another tester suspected the reverse of `statite.text`, which was so.

## Cause
QuickJS's conversions keep half of a surrogate pair, in both directions.

## Fix
The runtime replaces each such half with U+FFFD, in both directions.

## Cost
One more scan of the bytes. Data that an earlier version exported with such a half is imported with U+FFFD, unless it went through `JSON.stringify`, which escapes it. An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run O938`.
