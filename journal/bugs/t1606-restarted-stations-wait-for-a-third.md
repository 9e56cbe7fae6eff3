Fixed. **T1606: with one of three stations down, the other two restart in turn while a crew is out of reach, and its session is then not served.**

Found by the tester of the stations' fixes. [O1405's fix](o1405-emptied-stations-forget-a-forced-close.md) caused it: only a source, or every station's record, ended a station's doubt.

## Fix
A station's doubt also ends when it copies the record from one that has none.

    audit/cases/run T1606
