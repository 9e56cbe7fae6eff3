Open. **O2400: a headset that is displaced by another token of its client, at the same station, is told `unreachable` and never `displaced`.** Nothing is lost, and the newer headset is served.

- **Trigger.** Two headsets hold different tokens for one client and use one station, and the second joins afresh. With one token, or at two stations, the first is told.
- **Harm.** The first keeps its connection and its inputs, and waits for a service that does not come. It was still waiting after 60 s.
- **Cause,** from reading and not traced. The terminal's registry is keyed by the whole token, so it sees no rival. A host knows a client on a station's connection by its grant, and answers only the newer of the two.

Found by the suite for clients, whose first form of that check used two tokens. It also fails at `4575be64`, before the HTTP API and TLS.

    audit/cases/run O2400
