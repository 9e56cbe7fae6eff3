Fixed. **O190: `statite up` said that its hosts were up, and `session create` then said that no host answers.** The browser's test "under orbits" failed in 4 of 13 runs on a busy machine.

## Cause
`up` spoke as soon as every host listened. All their first packets then pass through the link emulator, which had one live thread when there are no sessions.
With 60 hosts and a load over 100, `bf8c219` failed in 5 of 5 runs when `session create` came at once. In the first 3 s the hosts' live threads ran for 4 s in all,
and the emulator's thread ran for 0.2 s and waited for a core for 2.3 to 4.2 s. An operator gives up dialling after 1 s.

I first took this for a short backlog, and made `up` wait until its hosts answer. In 2 of 5 runs none did in 30 s. In a further run the emulator's 8 MiB socket was still full after 12 s, and had dropped 157,806 packets.
A connection needs a round trip under 600 ms, and a host that gets no answer dials again every 150 ms, and dials more hosts. So once the queue is that long, it stays full.

## Fix
- The emulator has a live thread for every 10 hosts, up to its usual limit of 2 to 6.
- `up` and `dev` wait until every host and station answers through the emulator, for up to 30 s, before they say anything.

With both, 8 of 8 runs passed at a load of about 110, and `up` took 2.1 to 2.7 s. No test fails without the fix on a quiet machine.

Hosts now also dial more slowly after a late answer. An operator still dials for only 1 s.
