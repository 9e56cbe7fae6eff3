Fixed. **O2422: `session create` can close a session that has run, if both stations have gone back to the moment of its naming.** Its data is kept, and it must be saved and restored.

- **Trigger.** Both stations are put back to backups from the few milliseconds between the session's naming and its first note. Its crew has restarted on current disks, and has formed again before they return. Somebody then creates a session of that name.
- **Harm.** The command takes the session for an abandoned attempt, closes it at the stations, and exits with 0. It is then `disputed`, where `add-stations --disks-are-current` would have reopened it.
- **Cause.** `Survey::unstarted` goes by the stations' records alone, and does not look at how far the hosts' logs go. If the stations return first, the recovery gives them a mark and the name is refused.

The first fix of [O2421](o2421-repeated-create-leaves-a-session.md) deleted such a session on the same proof, with its acknowledged inputs, and was taken out for that. A second reader found it by reading that fix.
The first case showed the deletion in only 2 of 9 runs, until it had the hosts return first. It then did in 4 of 4.

## Fix
A session counts as unstarted only if no holder's log goes beyond its founding entries, not counting those of a recovery that is not confirmed.
An abandoned creation that logged more, as by a timer or an election, now needs `close --force`.

    audit/cases/run O2422
