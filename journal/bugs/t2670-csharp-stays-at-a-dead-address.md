Open. **T2670: the C# client never gets past a silent first address of a station's name.** It said `unreachable`, and was not served in 45 s. The JavaScript client is served within 2 s. It was also reported as T2722.

- **Trigger.** A name with two addresses, of which the first swallows packets, as over a dead IPv6 route.
- **Cause.** `Connection.Dial` in `headset/csharp/Connection.cs` blocks on each address in turn. `Stations.Watch` gives the connection up within 7.2 s, and the next begins with the same address.
- **Suggested fix.** Dial the next address after 250 ms, beside the first (RFC 8305), or begin each connection with another.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2670
