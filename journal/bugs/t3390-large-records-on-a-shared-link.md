Open. **T3390: behind a proxy that ends TLS in records of 16 KiB, a headset on a link of 48 kbit/s may never get an output of 60 kB.** It is told `unreachable`, and nothing is lost. A station's own TLS is not affected.

Found by the model that fixed [H2665](h2665-tls-starves-a-slow-link.md), with both clients and two stations. The case stands in for the proxy, and no real one was tried. The output came within 120 s in 3 runs of 14, and at best after 33 s. The link needs 10 s.

- **Cause,** from a trace of one run. A record takes longer than the first wait of 1.8 s, so the client leaves. The old connection's output still fills the link, and each new one that is served adds another copy.
  A ping's answer is then over 1.8 s late. The station says `unreachable`, although a source has answered it, and that sends the client to the other station with no more patience than before.
- **Tried.** The wait for `moved` now grows without the limit of 7.2 s. That is enough if each connection has a link of its own, and did not help here.
- **Suggested fix.** A terminal that only waits for that answer should say `overloaded`, as it does if inputs are waiting (`rival` in `Client::poll`). And a client could keep a silent connection until another has been served.
- **Meanwhile,** let the proxy pass bytes through, as the manual advises, or give it small records.

    audit/cases/run T3390
