# A station that has lost its record

Either station's note is enough to show a commit. A recovery asked both, but went ahead if any one had a mark that the log held. So a station that was emptied or revoked counted as agreeing,
although it may have been the only one to note the last inputs, a close or a change of owner ([R901](bugs/r901-one-station-hides-a-rollback.md), [O902](bugs/o902-emptied-station-lets-a-closed-session-serve.md)).

## Options

- **Demand a mark at every station.** A plain power cut would then need an operator whenever one station had yet to get its first note. It was not built.
- **Have a copy's source repeat its ancestors' closes.** That does nothing for a session that was closed and never restored. It was not built.
- **Chosen:** tell a record that has been kept since the session was announced from one that has been lost. The announcement writes the site's stations into the record, so an empty list means a loss, and the stored format is unchanged.
  Only a source with its lease makes a lost record whole, since its commit covers all that was ever shown. It also strikes revoked stations from the list. Facts that no source can repeat are copied between stations.

## Mistakes in the first draft

- It copied `last_rejected` between stations. The lack of that field is how commands see that a station has forgotten a rejection, or a session's first note.
- It sent a refill in place of the note. A station of the previous build would then have noted nothing.
- A new station copied the others only as it started, and so missed whatever was recorded before it was listed.
- The simulator allowed the new wait and demanded nothing in return. It now holds a recovery to the marks of an emptied or revoked station, and demands the refill.

## Left alone

- The models `ground` and `endings` keep the earlier rule, which allows more recoveries than the code does. `replicas` has this one.
- A running crew refills stations that have all been emptied and initialised, although a forced close or a grant may have gone with their disks. `--init` is the operator's word for that.
