Fixed. **R222: if the crew's disks and every station forgot a recovery, the next one drew a lower generation half of the time.** Terms then fell, and the service rejected every call as stale.

## How it showed
Simulator seeds 71065385 and 71075684 at `befd53dd`. In each, the second recovery came under 7 s after the first, with the clients and the service cut off.

## Two histories that cannot be told apart
Every disk is copied at 0 s. In one history the power then fails for 9 s. In the other it is back at 3 s, the session is recovered and serves, and at 9 s the copies are put back.
At 9 s every host and station has the same bytes and the same time in both. Promise 17 demands service in the first, with no client or service there. So the term must be chosen from the time and by chance.

## Fix
Generations are drawn above a floor that rises with the sky's time. Recoveries that are 18 minutes apart are now in order whatever was forgotten, if clocks are roughly right. So are closer ones, if any host, station, client or the service remembers the first, as before.

The two seeds would need a floor that outruns the draw within seconds. JSON holds 53 bits, and 35 years in seconds take 30, which leaves a draw of 23 in place of 32. But the draw is what keeps a stale crew's terms apart from the real crew's, when one power cut starts both.
A quarter of such pairs would be within `Term::LEAST_JUMP`. That would weaken safety within the fault model for the sake of a case outside it.

So the simulator lets a term fall if two disks were damaged, and every station first had the higher generation and later the lower. It now also checks that no running station's generation falls, and that no term emits again after another has.
A client of the forgotten history ignores the lower term, and [stops the session](r221-late-objection-stops-nothing.md) when it returns.

## Tests
`terms_rise_although_every_host_and_station_has_forgotten_a_recovery` and `a_term_may_fall_only_after_every_station_has_forgotten_a_grant`.
