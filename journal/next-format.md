# What the next stored format must tidy

The stored formats are still version 3, and data of versions 2 and 3 opens unchanged. Additions since `bf8c219` are new variants, new optional parts and new files, which that build cannot read.
One new version with one migration is planned. This lists what it should remove or give a place of its own.

| Kind | What |
|---|---|
| Stored, and no longer used | `LogBounds::expects_base` and `unexpected_base`; `Ledger::disks`, `Note::Disks` and `known_disks.rs`; the waiver and the `Clear` and `Unknown` findings in `Crew::gaps`; the time in the names of `.owner` files; the file `bases/disks` |
| Hidden in another field | `hosts_ahead` and `exact_from`, in `Crew::gaps`. That a rejection's body was cut, as a length of 65,537, and that it was not kept, as a status other than the original |
| Appended to a base's metadata | The ages of each client's unfinished inputs, which belong in `Account` |
| New variants | `Event::CutAnswer`, `Note::OutOfMemory`, tape items 16 and 17, and version 3 of the membrane's header |
| A reserved value | Timer 2⁶⁴ − 2 calls `statite_collect`, in apps that export it |
| New in a host's directories | `notices`, `known-peers`, `forced` in `reserved-layout`, and two kinds of signed comment in the cluster file |
