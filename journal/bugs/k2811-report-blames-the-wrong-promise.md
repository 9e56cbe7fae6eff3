Open. **K2811: a run's page calls "A lost host is survived" broken, above a figure that keeps that promise.** The promise that was broken is that refusals are rare.

- **Trigger.** Make the report of a run with refusals that no fault explains.
- **Cause.** Not traced.
- **Suggested fix.** Name the promise that was broken.

Found by a model, which used the page in Chromium at `58693543`. No test shows it.
