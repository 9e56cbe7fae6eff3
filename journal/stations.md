# Stations: a witness on the ground

## The problem

Copy a crew's disks. In one history the power is then cut. In the other a client has more inputs acknowledged and leaves, and the copies are put back. Every host holds the same bytes in both.
So hosts must either serve in both, and lose inputs ([R19](bugs/r19-unseen-rollback.md), R26, R29, R96), or wait for an operator in both ([R17](bugs/r17-new-client-after-a-restart.md), R51, R66, R81, R91, R92).

Each patch moved cases from the first list to the second: waiting for every client, for every bystander, counting new disks, counting unexpected bases. In the end 48 of 150 sessions needed `--accept-loss`
after a power cut that harmed no disk, and one dead satellite held a recovery up for ever. An operator would learn to give that flag by habit, and the losses were still possible.

## The options

| Option | Why not |
|---|---|
| More evidence on hosts | Anything that a host stores goes back with its disk |
| Terminals keep each client's last hello | A client can go on through another terminal, or none |
| The log on the ground | The reference fleet writes 45 TB a day |
| One registry for all sites | Hosts must run while it is down, or out of reach |
| A witness that is told afterwards | The model loses inputs: what was shown and not yet told is unseen |
| The witness's mark alone decides, with any one log | The model loses inputs by the station's own disk, so two whole logs are still needed |
| A sync at the station for each note | That would be on the way of every acknowledgement. It would close only the case of two old disks together with a power cut of the station within 20 ms |
| **A witness at each site that notes before anything is shown** | Chosen. All that a site sees passes through its dish anyway |

[protocol.md](../docs/protocol.md#stations) has the rules. These are the decisions within them.

**How a source knows that a station will note in passing.** A flag in the hello would let any client have unnoted inputs acknowledged. Sending such a client's messages over the station's own connection would make a lie harmless,
but needs a second way to every client. Instead the transport proves that a station holds the connection, and the source wraps each message. A plain client ignores a wrapped message, so a mistake costs service and not data.

**Every answer is the whole record.** Records only grow, so a late or repeated answer is still true. No request needs a number, relays keep no requests, and "noted", "granted" and "shut out" are all read from one message.

**Hosts do not track their connections to stations.** A source always sends directly, and tries relays after 50 ms of silence. That also covers a connection that is up and carries nothing.

**Records are read after re-forming, not before.** The first plan was to read them before drawing a generation. But a recovered replica has no plan from the sky, and so no relays. The crew draws blindly, and re-forms once more if a record is ahead of it.
That happens only after a rollback, or beside a rival crew.

**A stopped log's mark can stop a recovery, and cannot vouch for one.** At first only running sources refilled marks, since old disks would vouch for themselves. But a commit that any disk has written down is a true lower bound.
So a station that restarts takes it, and is still not relied on until a source has noted there.

**One step adds stations to an earlier cluster.** There were two commands, and sessions waited until the stations ran. `add-stations --disks-are-current` now reopens them first, and their sources then give the marks.
Reopening with no word at all was rejected: `bf8c219` did that on the strength of disks' identities, which are gone, and it lost inputs even with them.

**Effects are gated, and messages are held.** Holding each call would put a round trip between every two effects of a backlog. A note covers all the effects that are committed.
That it names their number came from the last failing test of R19, in which a service that keeps no position was sent a used key after an accepted loss.

**A crew that has set normally moves before it is confirmed.** From out of range it cannot hear clients, who cover for a station that has forgotten. But hosts with uncommitted entries join only a confirmed crew, and may be the only ones in range (R92).
So it asks for its grants from afar once a host has declined it.

**Waivers are gone, because grants put generations in order.** Without stations, terms still say nothing of which operator spoke last. Letting the higher term win would delete the history that an operator had chosen, half of the time.
So there the resumption is refused, and says to add a station.

## What it costs

In the stories, where every link takes 4 ms, a client at a station waits exactly as long as without stations, and any other client 8 ms longer (`only_a_client_that_is_not_at_a_station_waits_for_a_round_trip_to_one`).
A recovery at which anyone is absent takes 2 s, and one more if the service is. It now needs every station, so a site's dead station must be restarted or revoked. Terms after a recovery take 7 bytes on the wire, where they took 5.

## Wrong guesses

- **Any commit could be noted.** A commit that a source has only inherited can be outranked by a dead log, as in figure 8 of the Raft paper. A source notes nothing before its commit reaches the end of the log that it was elected with.
- **Each source could wait 2 s itself.** A recovered crew nearly always hands over at once, and often again. The simulator missed promise 17 in 8% of its blackouts. Counting from when each host joined still failed for a newcomer ([R141](bugs/r141-move-restarts-a-recoverys-wait.md)). Sources now tell their followers the time that is left, and each listens for 0.5 s itself.
- **Everything that is shown comes from a confirmed crew.** A closed session is recovered to deliver its last outputs, and is never confirmed. Its messages were dropped, until a story showed that.
- **With no station up, the source would simply wait.** Its clients complained, and it handed over again and again, too soon for `status` ever to say why. It now does not count as serving.
- **A source that is out of range could skip the service.** After an accepted loss it then went back behind the service (simulator seed 2221). Only an operator can do without it then.
- **Logs could still be chosen by their ends.** When two newer disks were mounted again, the third host's attempt from old disks had the highest term. It was chosen for ever, and nobody would join it. It is now passed over if most voters outrank it.
- **An operator's word could wait for a silent station.** It then waived a loss that the operator had never been shown ([O200](bugs/o200-failed-resume-acts-later.md)).
- **A crew's `confirmed` is its log's generation.** A crew can have heard of a confirmation from a tombstone, and carry on from another log.
- **What the fault model excuses need not be handled.** Hosts deleted entries from beyond a confirmed log ([R220](bugs/r220-longer-log-deleted-after-an-unseen-rollback.md)), a late client was refused alone ([R221](bugs/r221-late-objection-stops-nothing.md)), and terms could fall ([R222](bugs/r222-term-falls-after-everyone-forgets.md)).

## Left alone

- The service is not asked again once its time is up.
- One newer disk does not take over from a crew that has already re-formed from two old ones. Those would have to cut their logs back before they could vote for it. The session waits, and `session save` keeps that disk's work. Two newer disks are enough.
- If the stations forget between two accepted losses that are under 18 minutes apart, the second can draw the lower generation. Should a disk of the first then return, it prevails.
- A station that is revoked while it is down never hears of its replacement. If it runs again beside hosts whose configuration is from before the revocation, they ask only it.
- An added station that loses its disk is not relied on by a new source while every earlier station is down.
- The census still widens its list by clients' clocks and configurations. That can now only use up the 2 s.
- `Crew::gaps` still holds the hosts that are ahead, and the metadata, ledger and log still have the fields of disks' identities and expected bases. They can go with the next format.
