Fixed. **R88: a host that woke from a pause told clients that a running session was `recovering`.** They were being refused anyway, and only the reason was false.

## How it showed
Found by the simulator. In seed 120206110 the only host in range restarted, and was frozen for 1.5 s before its crew had answered it. The others had a source by the time that it woke.

## Cause
A restarted host takes its crew for silent half a second after it has begun to ask. That time ran on while it was frozen, and any answers that it had expired.

## Fix
The half second begins again if a round of probes is overdue by as long (`Recovery::poll`).

## Cost
None.

## Tests
`a_host_that_wakes_from_a_pause_asks_before_it_says_that_the_session_is_recovering` fails without the fix. The seed now passes.

## Attacks
Its author ran fresh simulator seeds, plain and harsh.
A tester six times restarted a real source and froze it for 1.6 s, and no client was told `recovering`. Other hosts were in range, so this is weaker than the seed.
