Open. **T2779: an interrupted `revoke station` leaves a mark that nothing shows, and the site's other station can then not be revoked.** `status` shows both stations up. The refusal advises `--discard-records`.

- **Trigger.** One interrupted command.
- **Cause.** `Departures` never expire, and no command reports them.
- **Suggested fix.** Show them in `status`.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2779
