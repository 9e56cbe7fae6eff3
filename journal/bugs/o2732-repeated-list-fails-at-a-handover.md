Fixed. **O2732: a repeated `create --from` fails with no fault, and advises closing a healthy session.**

Found by a model that tested `58693543` as a user.

- **How it showed.** 14 of 678 repeats failed under a moving sky.
- **Cause.** One survey decided which sessions ran, and a session at a fence has no source.
- **Fix.** Every name goes through the single `create`. If that finds it taken, the holder is followed for up to 5 s, and skipped if it runs that version at that site.
- **Cost.** A repeat asks the stations about each name, and so fails while one of the site's stations is silent.

`while_a_session_has_no_source` decides it, by holding the crew without a source for longer than a survey waits.

    audit/cases/run O2732
