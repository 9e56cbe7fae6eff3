Fixed. **O2689: `save --app DIRECTORY` makes an empty backup and succeeds.**

Found by a model that tested `58693543` as a user.

- **How it showed.** `--app ./my-app` matched no session, and wrote an `index.tsv` that marked the backup as complete.
- **Cause.** Any text was taken for a manifest's name.
- **Fix.** The parser refuses what can be neither a name nor a hash.
- **Cost.** None. A bare directory name such as `build` can be a manifest's name, so it still matches nothing.

    audit/cases/run O2689
