Fixed. **H909: With both stations' addresses, the JavaScript client never gets a large output on a slow link (hang; H15 is back).**

- **Promise:** Q46, Q57, Q4. terminal-protocol.md#losing-the-terminal: a connection that is given up after `moved` and before any output doubles the allowed silence. O180's file admits only "one needless change".
- **Trigger:** no fault. Two addresses, as the documents advise, a steady way down of 128 kbit/s or less, and one output of 64 KiB.
- **Harm:** the client changes station every 3.6 s and starts the output again each time (26 changes in 90 s). That output, and so every later one, never comes. With one address it does come.
- **Cause:** `headset/src/client.ts:250-265` leaves the station 1 s before `onSilence` would (`:245`), and only `onSilence` (`:287`) doubles `allowedSilence`.
- **Runs:** 4 of 4 at 128 kbit/s, 4 of 4 at 64, 1 of 1 at 48. The control with one address passed 4 of 4.
- One more run from a clean checkout gave the same results, for every case and control.

Found by the tester of clients and connectors.

## Fix
Leaving a silent station for the other doubles the allowed silence, by the same function that a reconnection uses.

**Cost.** If the next station also falls silent within about 10 s, a headset that had no output on the first dials after 2.6 s instead of 0.8 s. It still reports a refusal at 1.8 s.

## Test
`audit/cases/run second_address_starves_a_slow_link`. Line numbers above are those of `193c9407`.
