Fixed. **H1181: running stations cannot reach a host that `apply` has given an IPv6 address.**

**Promise.** Hosts can be changed while sessions are served (changing-a-cluster.md). H919, on mixed address families, is said to be fixed.

**Trigger.** Stations start while every host is listed by IPv4. `cluster apply` then lists hosts by IPv6. The hosts listen on `[::]` throughout, and each `apply` exits with 0.

**Harm.** Nothing shows while the old connections last. Once the hosts have restarted, both stations are `silent` and the site's sessions stop, with everything running. The stations log no reason, SIGHUP does not help, and `status` advises starting or revoking them. Restarting the stations cures it. With one host renumbered, a session that was moved to it moved away again.

**Cause.** By reading: `Cluster::caller` in `cluster/src/cluster.rs` chooses the socket's family from the book as it is when the endpoint is made. `terminal/src/uplink.rs` does that once, and an IPv4 socket cannot send to the new addresses. Clients and operators' commands use the same function.

**Runs.** It failed in 4 of 4 runs. The control, which renumbers to another IPv4 address, always passed.

Found by the tester of operators' tools, disks and signals.

    audit/cases/run stations_cannot_dial_a_new_family

## Fix
An endpoint that only dials, and was given no address of its own, moves to an IPv6 socket when its book first lists such an address (`Endpoint::follow_address_family`). That covers stations, forwarders, clients and commands.
Always binding IPv6 was rejected, since every packet would be 20 bytes shorter, and some machines have no IPv6.

## Cost
Its connections are made again, once. A process with an IPv4 `bind` of its own keeps that.
