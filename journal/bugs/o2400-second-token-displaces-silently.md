Fixed. **O2400: a headset that was displaced by another token of its client, at the same station, was told `unreachable` and never `displaced`.** It was still waiting after 60 s. Nothing was lost.

Found by a model, whose first form of a check in the suite for clients used two tokens.

- **Cause.** The terminal's registry was keyed by the whole token, so it saw no rival. A host knows a station's client by its grant, and answers only the connection that spoke last.
- **Fix.** Once the session serves a connection, the terminal ends every older one of that client. That also frees the connection that a headset left behind before it renewed its token.
- **Rejected.** Keying all of the registry by the client is shorter. But a connection that only waits ends another that waits, so an expired token could then keep its client from ever being served.
- **Cost.** None.

    audit/cases/run O2400
