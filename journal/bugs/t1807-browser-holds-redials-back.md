Fixed. **T1807: after a long outage of the stations, a page in Firefox was served up to 40 s late.**

**Cause.** Firefox delays each new WebSocket to an address by half as long again as the last that failed, up to a minute. The client dialled again after 200 ms, which soon made that delay long.

**Fix.** After three failures in a row, a station is probed with a `HEAD` request, which no browser delays, and dialled only if that does not fail.
A page's policy can allow the WebSocket and forbid the request, and the two failures look the same. So the client probes once while it is served, and relies on probes only if that was answered.
It also dials every two minutes regardless, by when Firefox has forgotten the earlier failures.

| Not chosen | Why |
|---|---|
| The probe that live data makes while a dial hangs | It ends in another dial, which Firefox holds back just as long |
| Probing outside browsers too, as was first built | Nothing delays dials there, and every client made a second connection |
| Longer pauses between dials | Every client would be late, in any browser |
| Probing without knowing that it works | A page with `connect-src wss:` would never dial again |

**Measured** with a stand-in that delays as Firefox does, in virtual time (`headset/test/redial.test.js`): after outages of 70 to 400 s, 7.7 to 30.6 s before and under 1 s now. The fix has not been run in Firefox itself.

**Left alone.** A page that is opened during the outage has had no probe answered, and one whose policy forbids probes never has, so both dial as before.
So does a page behind a proxy that answers for a dead station, and the spare connection to the other station.
