Fixed. **O550: the hosts of a cluster whose file was never signed dialled each other for ever.** It was first fixed in `b38d524f`, which was never released, and found again while timing commands among 400 hosts.

## How it showed
The first run of `europe.toml` on real processes could not create a session. Its 1,600 idle hosts filled 12 cores, the load average passed 2,000, and half of the time went to handshakes.

## Cause
The fix of [S2](s2-retired-key-after-empty-disk.md) makes a host search for peers while it is not in touch. A cluster that was never signed, as the lab's are, needs no contact and never renews its challenge.
So its hosts searched without end: twice a second each dialled three more hosts, and challenged every one that it was connected to. Each answer is a signature, checked on the live thread.

Every run of the lab paid for this. Nobody saw it, since no run had more than some dozens of hosts.

## Fix
Only a host that needs contact searches. The test is `idle_hosts_of_a_cluster_that_was_never_signed_dial_nobody`.

The same profile showed that handshakes used P-384, the TLS provider's first choice. They now use X25519.
