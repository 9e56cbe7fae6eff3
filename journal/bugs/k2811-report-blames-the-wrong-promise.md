Fixed. **K2811: a run's page calls "A lost host is survived" broken, above a figure that keeps that promise.** The promise that was broken is that refusals are rare.

- **Trigger.** Make the report of a run with refusals that no fault explains.
- **Cause.** One card in `console/promises.js` stands for three promises, and had the title and the figure of the first.
- **Fix.** If only a promise about refusals is broken, the card has that promise's title and the number of refusals.

Found by a model, which used the page in Chromium at `58693543`. `headset/test/console.test.js` shows it.
