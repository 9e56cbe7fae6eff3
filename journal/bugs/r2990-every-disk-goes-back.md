Open. **R2990: acknowledged inputs are lost unseen if every disk that had them is put back, and nobody who knows better is present.** It is left unfixed by decision, and [the fault model](../../docs/promises.md#outside-it) excludes it.

- **Trigger.** Two or more of a crew's hosts return from undamaged backups, and so does every station that had noted more. No host, client or service that knows of the later inputs answers within 2 s.
- **Cause.** Copy every disk. In one history the power then fails. In another an input is acknowledged, and the copies are put back. All bytes are equal, and promise 17 has the first reopen by itself.
- **The fix that was not taken.** Ask an operator after every recovery during which a station has restarted. Every power cut of a crew and a station would then need a person.

A model separated this from [R1560](r1560-one-old-disk-passes-for-two.md), in which one of the disks is emptied or revoked, and the histories can be told apart.

    audit/cases/run R2990
