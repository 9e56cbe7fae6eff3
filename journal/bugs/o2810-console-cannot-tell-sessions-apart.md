Open. **O2810: the console shows two sessions alike if their names differ only after 35 characters.** It shows no id. Hosts that are up are only a count, and its search finds no site or app, against [its page](../../docs/console.md).

- **Trigger.** Two sessions with long names.
- **Cause.** Not traced.
- **Suggested fix.** Show the id and the whole name, list the hosts, and search sites and apps too.

Found by a model, which used the page in Chromium at `58693543`. No test shows it.
