Open. **T2775: an interrupted restore is refused at every repeat, if a station has come back on a new disk.** Nothing is lost, and `session close --force` frees the name.

Found by a model that tested `58693543` as a user.

- **Trigger.** A power cut during the restore, before any founder has synced, and one station emptied.
- **Cause.** A name is taken over only if every station has kept the record that the first command made. The emptied one could have been the only station to note the session, which then looks like one that ran and has lost its hosts' disks.
- **Why it is open.** The two histories leave the same bytes, so taking the name over would end a `missing` session without an operator's word. No fix was tried. The refusal should at least name `--force`.

    audit/cases/run T2775
