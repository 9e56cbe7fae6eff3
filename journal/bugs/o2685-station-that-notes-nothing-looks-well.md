Fixed. **O2685: a station that can note none of its site's sessions sets off no alert.**

Found by a model that tested `58693543` as a user.

- **How it showed.** `statite_station_noting` stayed 1 on a bare mount point.
- **Cause.** The metric did not look at the readiness that `status` shows.
- **Fix.** It is 0 while the station is uninitialized or catching up.
- **Cost.** It is 0 for a moment after each start. A station cannot tell that it is duplicated, so only `status` shows that.

    audit/cases/run O2685
