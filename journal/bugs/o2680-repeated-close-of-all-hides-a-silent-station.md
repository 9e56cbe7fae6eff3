Fixed. **O2680: a repeated `close --all` succeeds although a station has not recorded the closes.**

Found by a model that tested `58693543` as a user.

- **How it showed.** With one station down the first run failed, and the repeat said "No open session matches". After the loss of the other station's disk, the session could be made to serve again.
- **Cause.** Closed sessions were not selected, and nothing else asked the stations.
- **Fix.** `close` of many ends with `Operator::spread_closes`. That gives each station the closes that another has, and every silent station of the chosen sites fails the command.
- **Cost.** One more reading of the stations. `close --all` exits with 1 while a station is down, even if it has closed nothing.

    audit/cases/run O2680
