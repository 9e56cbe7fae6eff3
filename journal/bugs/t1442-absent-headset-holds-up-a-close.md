Fixed. **T1442: behind a proxy that answers pings, a headset that has gone holds up a close, even after it has finished at the other station.**

**Promise.** docs/sessions.md#closing: "A silent client is waited for during 2 s of service" (T910). docs/terminal-protocol.md: "A close waits until you have confirmed your outputs".
That page does allow 10 minutes for a closing handshake, which may excuse the first form below, but not the second.

**Trigger.** A headset that confirms as it should is behind O937's proxy. It walks out of radio cover, and its socket stays open. One output is made, and the session is closed.
It stays away, or it returns at the other station after 8 s, takes the output, is told `closed` and hangs up.

**Harm.** In the first form `close` exits with 1, with the default wait or 25 s. Restarting all hosts does not help. In the second the session is not deleted, and can stay `closing`, although nobody is owed anything.
By the code that lasts 10 minutes. The case watches for 25 s.

**Cause** (read from the code). The proxy answers `LAST_PING`, so `closes_by` becomes 10 minutes. The old connection's client then says hello with `Forwarding::Unconfirmed`, and ignores all answers because it has a final refusal, so it never learns of the newer connection.
`Hello::is_collecting` takes that from any holder, whatever has been confirmed since.

**Fix.** The closing handshake is awaited only for as long as the unconfirmed outputs take at 16 kbit/s, plus 2 s, and only from the connection that holds the token.
Behind such a proxy, a headset that has gone with much unconfirmed looks like one that is reading slowly, and so still holds up a close for that time.

**Runs.** The first form failed 3 of 3, and the second 2 of 2. The controls passed. It came with O937's fix: both forms pass on `662efd6b`.

Found by the tester of clients.

    audit/cases/run absent_headset_holds_up_a_close
