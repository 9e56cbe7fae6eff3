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

## The rules in full

[The manual](../docs/changing-a-cluster.md) has what an operator needs to act. These passages were in it, and are exact about the cases at the edges.

A host that cannot take it, because of its disk, its credential or its build, is named, and treated as a silent one. Each host counts by its first cell. Revoked hosts count too, and so do those that are `away`.
A *bare* majority, such as two of three or three of five, may share only one host with the next. So it confirms a change only once a station has stored that too, and it changes the layout or retires a key only if every station answers. It confirms new stations, or a repeated `apply`, only once each site's first station has that.
A new station does not count until its own addition is confirmed. So a cluster's first stations need more than a bare majority. A dead host counts again once any machine runs in its place, even with an empty disk.

**A host whose disk has been emptied, or whose stored configuration is damaged, does not count** until it has all that half of the hosts have, or every other host. It asks them by itself, 16 a second, and commands name it meanwhile.
At its first start a host needs only one of its three neighbours, which remember the first disk that they have seen it with.
It may have caught up from an old disk. So it lifts no majority above a bare one for a change of the layout or `retire`, until it has heard from more than a bare majority, or from every host and station that is not revoked.

**A host that restarts [doubts its disk](restarts-and-old-disks.md)** until it has compared with half of the hosts that have no doubt, or with every host and station.

**Stations keep what has been confirmed,** and give it to any host in range that lacks it. That covers a host with an old disk, which looks like one that has only restarted.
They also pass on a version that hosts took while out of their reach, since it may have been confirmed. So no single disk can cost a confirmed change.
A station may have had the only copy that covers for an old disk. So once it has been emptied, or revoked while it was silent, a bare majority cannot change the layout or retire a key.
That ends when a station has seen one version on more than a bare majority, or on every host that is not revoked.

**Versions spread by gossip.** A host tells its peers and clients which version it has, and whoever is behind asks for the newer one. A host stores what it learns
in both of its directories, so the file in `/etc/statite` need not be kept current. So does a station. One that has lost its disk since the key was replaced waits at its start for a host to send it the configuration. One that was down when the key was added asks for it when it is given its new credential. A forwarder learns in the same way, and so does a terminal while it has a headset, or when a token names a site, a cell or a key that it lacks. Neither stores anything.

**Mixed versions are safe,** because the configuration only advises placement and says who may connect. A crew's membership is in its log.
If two operators sign versions without knowing of each other's, the revocations and added keys of both count, and neither undoes a change of the sky or the addresses.
If both change those, the hosts decline the `apply` that comes second.
The next `apply` signs one version that has them all, and `pull` asks for that first. It keeps the winner's sky and addresses, and refuses a file that was edited from the loser.

The checks include a session that is being created or restored meanwhile: either `apply` sees it, or the hosts refuse it. If an `apply` that removes something is interrupted, they go on refusing such sessions until you run `apply` again, with or without the edit.

`--force` overrules those checks. A stranded session is kept, its clients are refused, and it carries on once the change is undone. The sessions of a removed cell send no effects either. Commands list them as `stranded` if their site has stations, and `/health` fails on its processes. `epoch` and `mtu` never change,
and a file that was edited from an earlier version is refused, since it would undo other changes. A host can leave the sky, or the sky be replaced by a smaller one, only if each host that goes is revoked, or answers and holds no session. `session create` refuses a site that the newest version lacks.

It never replaces a change that a majority has confirmed, even one that it did not know of. Of two such changes, the one with the higher number or hash wins.

A revocation is a new version of the configuration, and no later version takes it back. It is not refused for what it does to a crew, and acts without a majority. It then exits with 1, because retiring the key that signed it could drop it. A host cuts the holder off
as soon as it has that version. A host that was down compares versions with a peer before it serves any client. Hosts that are cut off from
all that know of the revocation go on accepting the holder until they hear of it, or the credential expires.

A host that hears of a peer with other revocations or keys holds its clients and operators until it has them, which usually takes a round trip. One peer can hold it for 0.4 s at most, or 3 s as it starts.
A host that starts also holds its bulk port until then. If two hosts are ahead for longer, it leaves its crews and closes that port, and says in its log and in `/health` what it needs.

The command first asks every host for a session's name, so where many are silent, give its whole id.
A revoked client is also barred in its session's log, so it stays barred even if every host loses its configuration.

Both steps write the keys into your cluster file, so they are refused while it has edits that are not applied.
`retire` is refused while a host is silent, or a host, or a connected client, station or forwarder still has a credential of the old key. If the key has leaked, use `--force`.
That still needs a majority of the hosts to answer, so that it sees every change that a majority has, unless you add `--without-majority`. That asks the stations too, drops whatever no host or station that answers has, confirmed or not, and exits with 1.
A retirement that is not confirmed leaves an empty `cluster.toml.retiring` beside the cluster file, until a repeat has confirmed it. With a bare majority, renew a station first.

**Once the old key is retired, nothing that it has signed counts,** whatever its version, and no key that it has added. `retire` signs your own cluster file again.
If the hosts have changes that it lacks, the holder of a leaked key may have made them, so `retire` lists them and changes nothing until you give `--other-changes keep` or `--other-changes undo`.
`add`, `revoke` and `apply` leave such changes out of your file meanwhile. `pull` takes them in, as do all commands before `add`, so after a leak begin with a copy of the file that you trust.
While two keys are trusted, make changes with `--key new.key`. One with the old key exits with 1 once `retire` has begun its last step.
An unconfirmed change that only the old key has signed is lost if neither your file nor a host that answers `retire` has it. A host that drops a revocation for that reason says so in its log.

**A host believes the key that issued its own credential.** No other key that the old one has added can retire that. If its configuration is older than its credential, as after an empty disk, it accepts only that key until a peer has brought it up to date.

Serves no operator, as below. Serves nobody at all once a station or one renewed host has told it of the retirement, and says so. It asks every 5 s, so this holds too if it was only frozen or cut off.

A host that has been away cannot tell whether its key has been retired. So after a start, a freeze of 2.5 s, or a minute without an answer from any peer, it first compares versions with a host that it knew before.
Until then it refuses operators, takes no configuration from others, holds its bulk port, and ignores callers in its peers' names who cannot prove that. This usually takes a round trip. The members of a crew know each other, so sessions reopen after a power cut with no operator.

A host knows a peer by a key that follows from the peer's credential. `keys renew` keeps that key, and `keys host` makes a new one. If no known peer is left, commands say:

A retired key is still accepted by hosts that all missed the retirement and reach only each other. A station tells every host in range, and a host tells those that it dials or that dial it from their listed addresses. A host that missed `add` too believes them because `add` has the old key sign the new one, in the cluster file's `endorsements`. That covers the last 12 replacements. If a release before version 6 ran `add`, repeat it before `retire`. The key is also accepted by a host with an empty disk that first meets the key's holder.

A host or client reads its wall clock once, to find the current time in the sky's schedule. Keep those clocks within about 100 ms, or handovers will fall early or late.
Correctness never depends on them. A clock that is more than 2 s from the time that others agree on is corrected when the process hears that time. A terminal has to reach
a host for that, and until then follows its own clock, as a station does. If it finds none where it expects them, it dials others at random, and in a large constellation its clients are refused until that succeeds.

Credentials expire by the time on which two machines' clocks agree, within 2 s. So one wrong clock refuses no good credential and revives no expired one.
Until two agree, a process uses the latest time that it has heard or stored. Revocations do not depend on time at all.

Clocks with a common source can be wrong together. While any clock differs from the agreed time, hosts compare theirs every second. A new time on which they agree is taken once it has stood
for as long as the old one had, or for ten minutes. So a short jump changes nothing, and hosts that started with a wrong time follow the right one soon after their clocks are set.
