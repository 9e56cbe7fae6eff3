Fixed. **H44: with a path MTU of 1,492 or less, no host answered.** If the MTU dropped under a session, large inputs hung while `/health` stayed 200.

## How it showed
Found by running a cluster over a loopback interface with the MTU of a WireGuard tunnel.

## Cause
`net/src/config.rs` set quinn's first and least MTU to the configured one, and turned discovery off, so that a partition would not be taken for a small MTU. Handshakes were padded to that size, and nothing could make packets smaller.

## Fix
Every connection starts with 1,200 bytes of UDP payload, and sends one probe of the configured size. If large packets are lost while small ones arrive, quinn goes back to 1,200 and probes again at once, and then every second.
So a wrong conclusion costs a round trip of small packets. Clients, hosts, bases, operators, stations and forwarders all use this one endpoint.

quinn takes a run of losses for a small MTU only if it has no small packet. But Linux drops a segmented batch whole, with its short last packet. So after a loss, and until a large packet is acknowledged, that last packet is sent by itself.

| Not chosen, by reading quinn | Why |
|---|---|
| Start at the full size and fall back | It takes four runs of losses to fall back, on every new connection, so at every handover |
| quinn's binary search | Four round trips to reach 1,500 bytes, and ten to reach 16,000. It would save a 1,420-byte path 14% of its packets |

## Cost
One padded packet each way for each connection, and small packets for its first round trip. Handshakes are smaller than before. A path that does not carry the configured size gets 1,200 bytes, and three lost probes a second while it is busy. Throughput was not timed.

## Tests
`audit/cases/network/small_packets.py` and `mtu_drops.py`. In `net/tests/delivery.rs`, `messages_cross_a_path_whose_mtu_is_small_or_drops` and `repeated_datagrams_cross_a_path_whose_mtu_is_small_or_drops` also demand that packets grow again when the path widens.
