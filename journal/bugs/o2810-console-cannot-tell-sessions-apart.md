Fixed. **O2810: the console shows two sessions alike if their names differ only after 35 characters.** It shows no id. Hosts that are up are only a count, and its search finds no site or app, against [its page](../../docs/console.md).

- **Trigger.** Two sessions with long names.
- **Cause.** The style cut a name off at 260 pixels, and the id was only in a tooltip.
- **Fix.** A name wraps, and has the id below it. Hosts that are up are listed last, and the search finds sites. It finds an app only by its version's hash, since hosts report no name for it.
- **Cost.** Each session takes two lines.

Found by a model, which used the page in Chromium at `58693543`. `headset/test/fleet.test.js` checks the id, the search for a site and the list of hosts.
