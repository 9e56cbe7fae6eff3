Fixed. **O943: The example alert hardly fires for a session that is not serving, because the session moves.**

- **Promise broken.** `docs/examples/alerts.yml`: `StatiteSessionNotServing` pages after 2 minutes.
- **Cause.** `alerts.yml:16-17` has `for: 2m` on each host's own series, and each handover starts that again.
- **Repeated.** 3 of 3: off at 37 or 38 of 42 evaluations. These are real hosts' metrics under a sky at ten times its speed, judged by promtool 2.42. The control passed 3 of 3. The case needs `promtool` (Debian's `prometheus`).

Found by a check against outside specifications and public reports.

## Fix
The rule sums over hosts. It takes each host's highest value of the last minute, since hosts are scraped at different times and a moving session can be missed by both.

## Cost
The alert has no `instance` label. It clears up to a minute later, and so can fire for a stop of between one and two minutes.

## Test
`audit/cases/run alert_misses_a_moving_session`. Line numbers above are those of `193c9407`.
`docs/examples/alerts.test.yml` has the missed scrape.
