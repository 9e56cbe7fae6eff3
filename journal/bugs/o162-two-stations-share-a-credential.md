Fixed. **O162: of two processes with one station's credential, one could grant a rollback that the other would have refused.**

A host kept only a station's latest connection, so the two replaced each other's several times a second. Each had its own records, and a recovery believed whichever had answered last.
The first fix only reported that, as `flapping`.

A host now keeps every connection of a station that still answers, and sends each note and each read to all of them. It passes on no request for a grant while two may be alive, and `status` says `duplicated`.
A recovered source goes by the highest mark that it has heard from a station. [The design entry](../station-process.md#two-processes-with-one-credential) has the other options, and what nobody can tell.
The cases are in `audit/cases/stations/station_runs_twice.py`.
