Fixed. **T1227: `status` calls a station `up` although it can note nothing.**

- **Promise.** docs/stations.md: `status` names any station that needs attention.
- **Trigger.** A station restarts while the other is down. That it then serves nothing is documented, but it is `up`, and `session show` says that it has yet to answer.
- **Harm.** An operator cannot tell when the other station may be stopped. A script that emptied one station, waited until `status` exited with 0 and showed both `up`, and then stopped the other, left all four sessions unserved for the 2 s that it looked, in 4 of 4 rounds. On the earlier build that was 0 of 4.
- **Cause.** `StationInfo` says neither whether the station is current nor whether its records are whole.
- **Runs.** 4 of 4. The earlier build passes. The control always passed.

Found by the tester of the stations' and commands' fixes.

    audit/cases/run restarted_station_is_called_up

## Fix
A station says whether it could serve its site alone. If not, `status` calls it `catching-up`, `refilling` or `uninitialized`, and says what ends that. `add-stations` gives its stations up to 5 s to become `up`.
`station_on_an_empty_directory` stops the other station as soon as an emptied one is `up`.
