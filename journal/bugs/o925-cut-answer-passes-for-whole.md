Fixed. **O925: an app that does not import `answer_is_cut` got 200 and "torque 12" for "torque 1250".**

Found by a review of the code and the journal, and then reproduced.

## Cause
The fix of [O153](o153-long-answer-and-expired-client.md) gave a cut body to every app.

## Fix
Such an app gets a sentence in place of the body, and 502 in place of a success. The membrane decides as it calls the handler, so this also covers upgrades, retries and restored rejections.
The log keeps the true status, and a revision on the tape keeps earlier turns as they ran. The JavaScript runtime always imports the call, and passes it on as `cut`.

## Cost
An app that reads only the status, and does not import the call, is told 502 for a long or broken success.

## Tests
`audit/cases/run O925`. `ordinary_services:a_large_answer` demanded 200 of an app that could not tell. It now demands that of one that can.

## Is the changed test as strict?
A model that had not written it compared it with the earlier one. The case was unchanged, but had always passed if no answer came. It now demands one, with the exact status.
