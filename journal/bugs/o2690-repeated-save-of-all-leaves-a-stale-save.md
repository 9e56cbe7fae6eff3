Fixed. **O2690: after a repeated `save --all`, `NAME-ID` holds the save that failed.**

Found by a model that tested `58693543` as a user.

- **How it showed.** The repeat put its good save in `NAME-ID.2`. A restore from `NAME-ID` then lacked acknowledged inputs.
- **Cause.** A failed save is kept, since it may be the best there is, and it kept the first place too.
- **Fix.** A save that has succeeded changes places with the earlier one. Moving the earlier one away first was rejected: the index could then list a save that had failed.
- **Cost.** Two renames and a sync.

    audit/cases/run O2690
