Fixed. **O2760: after a drain and one kill, the app gets a false answer, and two effects are applied out of order.**

Found by a model that tested the release `58693543` as a user would, on real processes. The third source repeated a call at once, and believed the 202 that the service gives for a running key.

- **Cause.** A former member tells only the source of its open request. An elected source called before the next such report.
- **Fix.** For 2 s after an election, earlier requests count as open, which is how long a silent host is waited for anyway. A handover passes the rest of that time on. Former members report at least every 0.5 s.
- **Cost.** A true 202 or rejection in those 2 s is asked for again, and so comes up to about 3 s later.
- **Tests.** `audit/cases/run O2760`, and `an_elected_source_believes_no_202_or_rejection_until_earlier_ones_have_had_time_to_report`.
