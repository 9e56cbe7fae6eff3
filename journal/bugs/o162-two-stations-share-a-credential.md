Fixed. **O162: nothing showed that two processes were running with one station's credential.**

A host keeps only a station's latest connection, so the two replaced each other's several times a second. Each had its own records, and `status` said that both of the site's stations answered.

A station that connects to one host seven times in 5 s now logs an error, and `status` calls it `flapping`. Running two is still not prevented: [the design entry](../station-process.md#what-went-wrong) says why.
The case is in `audit/cases/station_keeps_up.py`.
