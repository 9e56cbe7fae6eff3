Fixed. **H1174: a headset with two addresses and a way up of 24 kbit/s is not served again after losing a connection.** It is what H908's fix left.

**Promise.** After a lost connection a client resumes at any terminal of the site (Q46), and is not refused without a fault (P11).

**Trigger.** The JavaScript client has both stations' addresses. A connection fades while 30 inputs of 1,000 bytes wait, which the link can carry in 10 s.

**Harm.** After 40 s and 11 changes of station, none is acknowledged. Each round is the same. With one address all are saved within 14 s.

**Cause.** Each connection still sends `OPENING_WINDOW`, 16 KiB, before `moved`. The pong that lets it take over waits over 5 s behind that. Meanwhile the station refuses the client as `unreachable`, although it waits only for the pong. That sets `isStationRefused`, so the client leaves after `TURN_MS`, 3.6 s, and begins again. By arithmetic this affects any way up below about 36 kbit/s.

**Runs.** 3 of 3. The control, with one address, passed 3 of 3.

**Fix.** The library sends 2 KiB before `moved`. For clients that send more, the station now gives the true reason, `overloaded`, which is no cause to leave it. Its wait for a host begins again once the pong has come.

**Cost.** On a new connection, inputs beyond 2 KiB wait for `moved`, and so for one more round trip to the station.

Found by the tester of apps, SDKs and clients.

    audit/cases/run small_inputs_hold_up_the_pong
