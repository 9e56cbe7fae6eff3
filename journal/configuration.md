# A configuration with no master

The cluster file is signed and has a version, and every process takes a newer one from whichever peer has it. Revocations travel in it, and are merged as a set that only grows.

## The problem

A new host, a new site or fresh orbits meant editing a file and restarting every host, and element sets go stale in days. SIGHUP killed a host. A leaked token or credential could be answered only with a new key for the whole cluster.

## The options

Only the last was built, so the others have no numbers.

- **A consensus group that holds the configuration** gives one order of changes. But no three satellites stay within reach of every site, and a revocation must work on whichever side of a partition the operator is.
- **Copying the file and sending SIGHUP** needs a second channel to every host, and misses those that are away. It is kept as one way to introduce a version.
- **Signed versions, passed between peers.** This is enough because nothing needs one order: a crew's membership is in its log, and the configuration only advises placement and says who may connect.

Two operators can therefore sign the same version. The higher hash wins. That alone would let an unrelated edit undo a revocation, so a losing version is kept and passed on for as long as it revokes something that the winner does not.

## A host that was down

It may have missed a revocation, and cannot wait until it is sure, since it may be the only host left. But alone it can serve nobody: that takes a majority, and so a peer. So it ignores clients from its first connection to a peer until it has
what that peer has. That leaves a crew in which every host has forgotten, so a revoked client is also barred in its session's log.

## Numbers

Four hosts ran as processes on one busy machine, with no emulation. Each row is three runs. The client sends an input every 5 ms, and every input was answered once and in order.

| Change | Refusals | Longest time between two answers |
|---|---|---|
| Add a host, a site and a cell, and remove a host | 0 | 22 to 34 ms |
| Replace the element sets, which moves the session | 0 | 20 to 23 ms |
| Renew every credential | 0 | 25 to 31 ms |
| Replace the key | 0 | 17 to 23 ms |
| Restart each host in turn | 0 | 16 to 20 ms |
| Revoke the source | 0 | 428 to 457 ms, which is an election |

From starting `statite cluster revoke client` until that client was refused took 0.05 to 0.15 s. With one host dead or frozen it took 3.1 s, since the command waits for that host when it looks for the newest version, and again when it looks for the session's name.
The aim was 10 s.

## Wrong guesses

- *"A terminal learns of changes as any client does."* It has no credential of its own, so one with no headset has no connection. It then refused every token of a new key, and so could never get one. It now reloads its file on SIGHUP.

## Left open

- Only one protocol version exists. The choice between two is tested, and so is restarting hosts in turn, but no cluster has run two different builds.
- The lists of revocations never shrink, even when what they name has expired.
- No change has been timed on more than nine processes.
