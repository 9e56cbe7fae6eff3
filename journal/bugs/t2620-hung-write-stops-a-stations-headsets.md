Fixed. **T2620: a station whose disk holds up a write stops serving its headsets, and tells them nothing.** They waited for the whole 10 s, and `status` called the station `silent`. They should be served on the other station's notes, as `3b93b6a9` did after 0.2 s.

- **Trigger.** One `pwrite` of the records blocks, as on a frozen file system. The earlier case hung only `fdatasync`.
- **Cause.** Whichever thread changed a record wrote it with the witness's lock held, and so did the copying to a new file. The headsets' thread needs that lock for each message.
- **Fix.** Changes wait in a list, and the thread that is about to sync writes them with no lock held. If that takes two ticks, another thread serves the hosts.
- **Cost.** A station that is killed loses the changes that it had not begun to sync, as it did in a power cut. None of them had been answered or vouched for.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2620
