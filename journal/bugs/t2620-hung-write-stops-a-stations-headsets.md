Open. **T2620: a station whose disk holds up a write stops serving its headsets, and tells them nothing.** They waited for the whole 10 s, and `status` called the station `silent`. They should be served on the other station's notes, as `3b93b6a9` did after 0.2 s. A headset with both addresses changes station.

- **Trigger.** One `pwrite` of the records blocks, as on a frozen file system. The earlier case hung only `fdatasync`.
- **Cause.** `Witness::act` in `station/src/witness.rs` calls `RecordFile::append` with the witness's lock held. The headsets' thread takes that lock in `LocalStation::hold`, and the link's in `on_link`.
- **Suggested fix.** Encode under the lock, and let the syncer's thread write. `copy_records_after` writes under that lock too.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2620
