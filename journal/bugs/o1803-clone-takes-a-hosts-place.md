Fixed. **O1803: a second process with a host's credential took its place, while `status` showed the listed host as healthy.**

Found by a review, with a machine cloned to an address that the cluster file lacks. No input was lost.

## Cause
A host's newer connection replaced its older one, since that usually means a restart. Commands dial the listed address, so they asked a process that no longer got any entries.
Nothing in a handshake told two processes apart, and the caller's address cannot: a host behind address translation also calls from elsewhere.

## Fix
The host is the process that answers at its listed address (`net/src/endpoint/listed_address.rs`). Each endpoint draws a random number, and sends it in its handshakes.
When a host calls from another address, its peer makes a handshake with the listed one, which opens no connection. The caller waits for that.
If another process answers there, or none within 2.5 s, the caller is refused, and says so in its log and in `/health`. So a clone is not admitted even for a moment. Both ports do this.

| Option | Outcome |
|---|---|
| Report it, as for stations | Rejected. Two processes with one name and two disks can vote twice, and unlike a station a host has an address that says which is meant |
| Refuse every caller from another address | Rejected. It shuts out hosts behind address translation, and those with several interfaces |
| Keep the older connection while it answers | Rejected. The clone may have come first, and every restart would wait for the probes |
| Have a host dial its own address | Rejected. That often fails behind address translation, and trusts the clone to stop itself |
| Send the number in a datagram after the handshake | Rejected. The check's handshake carries no datagrams, and admission would wait a round trip more |
| Remember refused numbers | Rejected. A late packet of a process that has ended could get its restart refused for good. Each refusal needs a handshake that began after the call |

## A silent address
The first fix admitted a caller whose listed address was silent, since that looks like a host behind address translation whose port is not forwarded. A second model agreed that no rule could tell them apart, and the fault model excused it.
A third pointed out that nothing has to: commands and stations dial the listed address, so such a host was of little use anyway. Refusing both removed one of the caller's four states.

One caller is still admitted unchecked. A notice of a retirement comes from a second socket, and under a key that the host may have missed, so no handshake with the sender's address can succeed. Only that socket shows the endorsements which get it through TLS.

## Cost
A host that calls from another address costs each peer one handshake for each of its starts, and is admitted a round trip later. One that its peers cannot reach at its listed address is shut out.
So a host that was down while *all* of its peers moved to new addresses needs the current cluster file, unless a station gives it that.

## Left alone
Two machines that each own the listed address, on two sides of a partition, are each taken for the host.

## Tests
`audit/cases/run O1803`, of which `while_the_listed_host_is_out_of_reach` shows the silent address, and `net/tests/duplicates.rs` for either order of starting and for address translation.
