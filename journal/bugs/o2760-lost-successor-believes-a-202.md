Fixed. **O2760: after a drain and one kill, the app gets a false answer, and two effects are applied out of order.**

Found by a model that tested the release `58693543` as a user would, on real processes. The third source repeated a call at once, and believed the 202 that the service gives for a running key.

- **Cause.** A former member tells only the source of its open request. An elected source called before the next such report.
- **Fix.** For 2 s after an election, a 202 is not believed, which is how long a silent host is waited for anyway. A handover passes the rest of that time on. Former members report at least every 0.5 s.
- **Cost.** A true 202 in those 2 s is asked for again, and so comes up to about 3 s later.
- **A wrong turn.** The first fix doubted rejections in those 2 s too. Five cases of R43 and O92 then failed: a restored session repeated a rejected effect, and a service that does not store rejections applied it. So a rejection is believed, as after any lost source, and the manual forbids one for a running key.
- **Tests.** `audit/cases/run O2760`, and `an_elected_source_believes_no_202_until_earlier_ones_have_had_time_to_report`.
