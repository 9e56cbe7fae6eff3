Fixed. **H50: a station whose disk had failed aborted, instead of exiting with 2, if its standard error was a file on that disk.**

`eprintln!` panics when it cannot write, and a server aborts on any panic. Every command now ignores a failure to print its last error.
The case is in `audit/cases/stations/station_keeps_up.py`.
