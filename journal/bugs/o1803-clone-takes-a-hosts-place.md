Fixed. **O1803: a second process with a host's credential took its place, while `status` showed the listed host as healthy.**

Found by a review, with a machine cloned to an address that the cluster file lacks. No input was lost.

## Cause
A host's newer connection replaced its older one, since that usually means a restart. Commands dial the listed address, so they asked a process that no longer got any entries.
Nothing in a handshake told two processes apart, and the caller's address cannot: a host behind address translation also calls from elsewhere.

## Fix
The host is the process that answers at its listed address (`net/src/endpoint/listed_address.rs`). Each endpoint draws a random number, and sends it in its handshakes.
When a host calls from another address, its peer makes a handshake with the listed one, which opens no connection. If another process answers there, the caller is refused, and says so in its log and in `/health`.
If the peer has seen another process there before, the caller waits for that check, for 0.6 s at most. So a clone does not displace the host even for a moment. Both ports do this.

| Option | Outcome |
|---|---|
| Report it, as for stations | Rejected. Two processes with one name and two disks can vote twice, and unlike a station a host has an address that says which is meant |
| Refuse every caller from another address | Rejected. It shuts out hosts behind address translation, and those with several interfaces |
| Keep the older connection while it answers | Rejected. The clone may have come first, and every restart would wait for the probes |
| Have a host dial its own address | Rejected. That often fails behind address translation, and trusts the clone to stop itself |
| Send the number in a datagram after the handshake | Rejected. The check's handshake carries no datagrams, and admission would wait a round trip more |
| Remember refused numbers | Rejected. A late packet of a process that has ended could get its restart refused for good. Each refusal needs a handshake that began after the call |

## Cost
A host that calls from another address costs each peer one handshake for each of its starts, and a restart is admitted a round trip later. While its listed address is silent, that is tried every 5 s.

## Left alone
A peer that cannot reach the listed address admits the clone, since that looks like a host behind address translation whose port is not forwarded. It refuses the clone within 5 s of the listed host's return.
A peer that has never seen the listed host admits the clone for the round trip of the check.

## Tests
`audit/cases/run O1803`, and `net/tests/duplicates.rs` for either order of starting and for address translation.

## A second reading
A model that had not written the argument found no rule for a peer that cannot reach the listed address. It sees what it would of a host that has restarted behind address translation, during a partition in one direction.
The disk's id does not help: a clone has either the same one, as after a restart, or a new one, as after a lost disk. This belongs in the fault model.

The round trip for which a new peer admits a clone is a choice, and no such limit. That peer could wait for the check too, at the price of up to 0.6 s for each host behind address translation.
