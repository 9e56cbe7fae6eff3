# Journal

One file for each design decision: the problem, the options with their numbers, and what was chosen. Entries are history. Each
describes the code at the commits that it names, in [the words of that time](#old-names). [docs/](../docs) describes the code as it is,
and [docs/results](../docs/results/README.md) has the latest figures.

[bugs/](bugs/README.md) has one file for each bug, fixed or open. [leads.md](leads.md) has what is only suspected, and [unreleased/](unreleased/README.md) the work that was set aside.

## Authority and safety

| Decision | Outcome |
|---|---|
| [Moving authority](fence.md) | The source sends its vote with the fence, so authority moves in one hop. Raft's own leader transfer takes seven |
| [Restarting with any disk](identities.md) | A process gets a new identity at every start, and no term or vote is written |
| [Confirming a recovery](confirming-a-recovery.md) | A recovered session always waits for a client and the outside service. The model check refuted four of six shortcuts |
| [Stations](stations.md) | A witness on the ground notes each commit before it is seen, and grants every recovery. That replaces most of the entry above |
| [The station's process](station-process.md) | It dials the hosts in range, and has no address of its own |
| [TLS at stations](tls-at-stations.md) | They serve it themselves, and a renewal that is wrong changes nothing |
| [Marks on the way](marks-on-the-way.md) | Outputs go down with their note, and wait at the station. Early notes hide the stations' syncs, at the second attempt |
| [The stages of an input](stages-of-an-input.md) | Where the median's 5 ms went. Only the stations' sync was large, and two ticks together stay |
| [A station's tick](a-stations-tick.md) | One thread reads, syncs and vouches once a millisecond, and less often where cores are short. That halved a station's cost |
| [The link between stations](the-link-between-stations.md) | They find each other through the hosts, and write their records over an earlier file |
| [Endings at stations](endings-at-stations.md) | Stations record names, closes, owners and saves, which no old disk can undo |
| [A station that has lost its record](whole-records.md) | It has no say until a source has refilled it, and stations copy each other's records |
| [Silence without stations](silence-without-stations.md) | Commands refuse where silent hosts could hide a crew, a save or a close |
| [Majorities and lost disks](majorities-and-lost-disks.md) | An emptied host counts once it has caught up, and stations keep confirmed changes |
| [Repeated calls](repeated-calls.md) | Hosts follow a call across terms, so that the app gets its real answer |
| [One transport](one-transport.md) | Effects and calls share a connection that reads while it writes. Silence counts from its last progress, on whichever host |
| [Answers across handovers](answers-across-handovers.md) | The successor fetches the old source's answer, and does not call again |
| [Answers during a close](answers-during-a-close.md) | The app gets its answers before a close stops its turns |
| [Calls at most once](calls-at-most-once.md) | A source logs its claim to a call before it sends it, and later sources ask that host |
| [Services and their secrets](services-and-their-secrets.md) | The address is in the signed cluster file, and the secret in a file on each host |
| [Long bodies](long-bodies.md) | A request's body is copied once and never logged. Answers are cut at 64 KiB |
| [An input's outcome](input-outcomes.md) | In JavaScript it is the handler's promise, and nothing is guessed |
| [Retransmitting to clients](outputs-over-datagrams.md) | The protocol does it over datagrams, because a transport that retransmits could emit after the fence |
| [Clients that come, go and share a token](clients.md) | One process holds a token at a time, by a claim in the log |
| [Sessions that cannot go on](suspending.md) | They are suspended with all their data. Only an operator's close deletes one |
| [Undoing a failed turn](undoing-a-turn.md) | After a failure the source keeps a checkpoint for 5 s, so failures in a row cost one copy |
| [Restoring a saved session](restoring.md) | The operator's machine replays the save and uploads an ordinary base |
| [Names in the cluster file](stable-names.md) | Sites and hosts have stable names, and an edit that would change their meaning is refused |
| [Commands on many sessions](many-sessions.md) | Each session goes through the command for one, and a second run carries on |
| [Dialling on slow links](dialling.md) | TLS records fit in a packet, a client's patience lasts until the link is steady, and probes back off |
| [Checking any client](checking-any-client.md) | A suite drives it through lines of text, against real stations. A client in C# passes it |
| [An HTTP API](http-api.md) | It has a credential of its own, and calls what the commands call. Stations remember each request to create a session |
| [Watching a fleet](watching-a-fleet.md) | The console asks what `status` asks, and says how old and how whole its answer is |
| [Upgrading a running cluster](upgrading-a-running-cluster.md) | A build speaks two versions, and a session uses the later only once it has committed it |
| [Changing a running cluster](configuration.md) | The cluster file is signed and versioned, and every process takes a newer one from any peer |
| [Clocks that are wrong](wrong-clocks.md) | Credentials expire by a time on which two machines agree, and never by one clock alone |
| [One driver](one-driver.md) | The host, the simulator and the tests run the same `Driver`, which does no I/O |
| [Version 7](version-7.md) | New fields are left out while they have their defaults, so the last release reads everything until the cluster is raised |
| [Witnessed recoveries](witnessed-recoveries.md) | A recovery that lacks a disk waits for an operator, unless every station has kept running |
| [What outlasts a lost log](what-outlasts-a-lost-log.md) | Stations record the last rejection, the last call, barred clients and tracks' numbers |
| [Reading before counting](reading-before-counting.md) | After a restart, a disk counts only once its base has been read |
| [Restarts and old disks](restarts-and-old-disks.md) | A restarted host is no witness to the configuration until it has heard from others |
| [Names and closes on hosts](names-and-closes-on-hosts.md) | Hosts outside a crew keep its name and remember its forced close, in case the stations go back. Copies of tombstones failed |
| [A listing's time](a-listings-time.md) | Kept names are checked in one round with time of its own, and why the API's credential may drop them |
| [Checking seeded copies](checking-seeded-copies.md) | The source logs digests of its whole state, in parts, whenever the voters have changed |
| [One account of memory](one-account-of-memory.md) | States, ledgers and assets are added up in one place, and ledgers share what is left as queues share a buffer |
| [One account](one-account.md) | A close, a save and a restore read one list of what has left a session, and one of what it owes |
| [One path and three answers](one-path-and-three-answers.md) | A command for many sessions runs the single one, and a lookup can answer that it does not know |
| [True results](true-results.md) | The ledger alone says which calls and jobs are open, and no answer is believed that a running request could explain |
| [What a move must carry](what-a-move-must-carry.md) | A successor is told what it used to guess, and the guess stays only for faults |
| [Finding a secret](finding-a-secret.md) | One decoder finds a secret's spellings in an answer |

## Crews and placement

| Decision | Outcome |
|---|---|
| [Choosing the next host](placement.md) | The cheapest chain of handovers over the next 15 minutes beat the longest window and the nearest host |
| [A successor that is far away](far-handovers.md) | A voter near it joins at the fence, and for about a second the log also goes by way of the ground |
| [Windows from element sets](real-windows.md) | Sites lie on the WGS 84 ellipsoid. On a sphere, windows were out by more than a fence's margin |
| [How a member joins](joining.md) | Its log starts near the present, and it pulls a base that is cut afterwards |
| [Seeding early](early-seeding.md) | A host that will be wanted soon is seeded as a learner |
| [Staggering changes of crew](staggering-crews.md) | Each session waits for its own share of the time to spare, before it seeds or swaps a member. With what one fence is made of |
| [When a learner replaces a voter](swapping-in-a-learner.md) | Once its copy has caught up, and not as soon as it has a base |
| [What the third voter does](third-voter.md) | It replays. Logging alone saved 2 to 5% of the cost and added 2 ms to the pause |
| [Slow successors](slow-successors.md) | A copy replays, or fetches changed pages if its measured speed says that they would be sooner |
| [Slow hosts, and too few processors](processor-time.md) | A trial measures a host before it gets a base. A busy host declines, then pauses followers, and only then refuses clients |
| [Sending bases](seeding.md) | Earliest deadline first, no faster than needed, and slower when a queue builds |
| [Reopening after a lost majority](recovery.md) | Survivors keep their copies, and one copy of every session is loaded first |
| [Repairing a crew sooner](repair.md) | A silent host is invited again and again, and taken back as soon as it accepts |
| [A reopened client's backlog](pacing-a-backlog.md) | It runs at a rate that the source adjusts by its followers' delay |
| [A backlog always drains](a-backlog-always-drains.md) | The pacer and the window each have a floor that no delay lowers: what the client offers, and what the link carries in 30 ms |
| [Leaving a source that limps](leaving-a-limping-source.md) | It hands over once its avoidable waits add up, measured against a follower's worst |
| [More than one process on a host](cells.md) | Sessions are divided into cells, each a whole cluster under the same sky |
| [Catching up by lines](catching-up-by-lines.md) | The donor compares its memory with the base that it sent, and sends the 16-byte lines that differ |
| [Logs before bases](logs-before-bases.md) | A DSCP mark replaces probing for queues, where the sky's routers honour it |
| [Logs go round a full link](logs-round-full-links.md) | A source sends a log by other hosts when logs alone would fill a link |
| [Pieces of a base](parcels.md) | They travel beside QUIC, so that they can be marked and take several routes |
| [Packets of our own on the live path](own-packets.md) | They repair nothing, and give way to QUIC at the first gap or delay |
| [Reusing freed blocks](block-cache.md) | Busy threads keep a stack of blocks in front of mimalloc |
| [The release profile](release-profile.md) | Link-time optimisation saves 2 to 4% for five times the build, and is left off |
| [Timeouts that fit the crew](fitting-timeouts.md) | The source tells each follower a timeout of 45 ms or more, and the lease follows from it |
| [The slowest failovers](the-slowest-failovers.md) | A fence's lease is fitted too, and a busy source that limps is judged by all its stalls |
| [A dead station, and a slow one](a-dead-station.md) | Pings tell them apart. Only the silent one is given up sooner |
| [Not collapsing](not-collapsing.md) | A crew that is all late replaces nobody for being slow |
| [Sharing links](sharing-links.md) | Sources tell each other what they will send, bases queue for a busy link, and a session's state and log cross a thin link once |
| [One judge of moves](one-judge-of-moves.md) | Rules only give reasons to leave. One place decides, and waits longer after each move that did not help |
| [Moves at the limits](moves-at-the-limits.md) | A host that is swamped for a moment keeps its sessions, and trouble that comes in bursts is remembered |

## Running apps

| Decision | Outcome |
|---|---|
| [Cutting a base](cutting-a-base.md) | Another thread copies while the app runs a variant of its module that marks written pages |
| [One behaviour on every host](same-everywhere.md) | Stack depth is counted in the module, and NaNs are made canonical |
| [The stack limit](stack-limit.md) | A call is weighed by its instructions too, and each instance has a real stack that the count cannot outrun |
| [A turn's time](turn-time.md) | A new turn is charged its thread's processor time. Replay has no limit |
| [Upgrading an app](upgrading-an-app.md) | An upgrade is one event in the log: the old version exports its data and the new one imports it |
| [Large assets](large-assets.md) | They travel in parts of 4 MiB that are kept as bundles are, and each host holds them in memory once |
| [Compiling ahead](compiling-ahead.md) | A host compiles an app before a session arrives, and keeps the code on its disk under its own key |
| [A real app](a-real-app.md) | Video, vision and work orders as a user would write them, and what limits its libraries |
| [Jobs](jobs.md) | Heavy work runs on the source alone, after its turn's commit, and only its result is logged |
| [Live data](live-data.md) | Stale data is dropped in a queue before each reliable stream, and a client can join afresh after any absence |
| [WASI commands](commands.md) | Asyncify makes a command resumable when it is bundled, so its call stack is part of its image |
| [JavaScript apps](javascript.md) | QuickJS is compiled as an ordinary app, with the scripts among its assets |
| [A second instruction set](arm64.md) | A session moves between x86-64 and ARM64, under emulation only |
| [The ground terminal](terminal.md) | It stores nothing: the headset holds the client's state |
| [Idle connections and other sites' pages](idle-connections.md) | The HTTP server closes an unauthenticated connection to make room, and the terminal checks origins |

## Disk and network

| Decision | Outcome |
|---|---|
| [One stored version](one-stored-version.md) | How earlier formats are converted, and what cannot be |
| [The log store](log-store.md) | One write-ahead log for all of a host's sessions, in files that are written ahead, with direct I/O |
| [One sync for each commit](one-sync.md) | A stamp in each sector tells a torn frame from a damaged one |
| [Carrying less](carrying-less.md) | The cleaner leaves entries that are about to be trimmed. No saving has been shown yet |
| [Stalls with no fault](stalls-with-no-fault.md) | The long ones are the shared disk's. The cleaner no longer reads pooled segments, or carries on a host that is setting |
| [A full log disk](full-disks.md) | Eight segments are kept in reserve, and writes that free space go first |
| [Entries that become unreadable](rotten-entries.md) | They stay as a marked gap until a later base lets the log be trimmed |
| [The disk that a copy needs](disk-per-copy.md) | A busy host saves a base once its log has grown by half the state |
| [Deleting files](a-scrapyard.md) | Unwanted files are pooled and overwritten, because freeing them stalls the disk |
| [The transport](transport.md) | `quinn-proto` is driven by the protocol's own thread, with no async runtime |
| [Loss on the live path](spare-copies.md) | Under loss each datagram repeats the items of the one before. That beat retransmission alone |

## Latency and cost

| Decision | Outcome |
|---|---|
| [Which threads may wait](host-threads.md) | One live thread never waits, and whatever can has a thread of its own |
| [How long to batch](batching.md) | The client batches for 1 ms, and hosts add no wait. The target of 20 µs for each input was missed |
| [The cost of an input](cost-per-input.md) | The live thread writes the log through io_uring, and fewer entries are sent at once. The saving fell short of its target |
| [How many followers get entries at once](two-prompt-followers.md) | Both voters, if they are about equally near. One alone saved 4% and doubled the usual stall |
| [The pause's tail, first part](tail-latency.md) | It came from the scheduler, the allocator and bases on the log's disk, and not from the fence |
| [The tail, second part](sharing-a-machine.md) | Hosts that share a machine stall each other at its disk and its scheduler |
| [The tail, third part](a-core-and-a-queue.md) | A busy live thread gets a core of its own, and a base's writes wait after one that queued |
| [The tail, fourth part](a-lookout.md) | A watchdog moves the live thread when something takes its core |
| [Which measures against stalls pay](what-paid.md) | All five stay. The evidence is good for one, fair for one and weak for three |
| [Where a host runs its turns](live-path.md) | On the live thread only while that has time to spare. Core affinity is gone. Half the cost was missed |
| [One tick for a station's clients](one-tick.md) | Event loops and one connection to each host made stations cheaper, and not hosts |
| [Moving a tick in one piece](whole-ticks.md) | Routine events poll nothing, turns and syncs wait for the rest of their tick, and a follower syncs on its live thread |
| [The host's tick](the-hosts-tick.md) | A busy source takes two ticks together. It is about a tenth cheaper and has a shorter tail, and the targets for cost are still missed |
| [Headsets at a station](headsets-at-a-station.md) | What an input costs on a WebSocket, and a scenario with 65 headsets at one station |
| [The ground holds the log's tail](ground-tail/README.md) | Not chosen. Its prototype halved the median and left the pause, and its model has a silent loss |
| [Joining a round's messages](joining-messages.md) | One buffer for each peer and lane, with no measurable gain |

## Testing

| Decision | Outcome |
|---|---|
| [What the farm's slowest inputs are made of](the-farms-tail.md) | The shared disk, a saturated live thread and the machine's host. Two remedies were reverted |
| [Speed against `58693543`](speed-against-58693543.md) | Three pairs each of the farm and the plane pass: cheaper stations, and no shorter pause. Each change by itself |
| [Merging the work on speed](speed-and-wrong-answers-merged.md) | What CI found, why fixed seeds are a weak gate, and thin link-time optimisation |
| [Where the time goes at full size](where-the-time-goes-at-full-size.md) | The 150 and the 600 with stations: threads mostly wake, send and wait |
| [Where the time goes](where-the-time-goes.md) | Processor time, waiting and the phases of a handover, beside their limits, at the largest size of one machine |
| [Details moved from the manual](details-moved-from-the-manual.md) | Tuning that the pages for apps' authors used to describe |
| [What the fixes cost](cost-of-the-fixes.md) | About 9 ms more latency on the farm, and a longer pause |
| [The time that CI takes](ci-time.md) | Its steps overlap, timed cases own their cores, and a quick run checks one change |
| [Stations in the lab](stations-in-the-lab.md) | The load runs in a station's process, or over WebSockets to separate ones |
| [Modelling stations](modelling-stations.md) | Model checks of recoveries, marks under elections, and endings |
| [Modelling outputs that wait at a station](modelling-vouches.md) | The rules hold through fences, takeovers and replaced stations. Early notes needed one more |
| [The simulator's excuses](simulator-excuses.md) | Each is bounded, listed in the promises and counted. With the seeds and mutants that were run afterwards |
| [Simulating stations](simulating-stations.md) | The simulator runs the real station, and draws its faults with the hosts' |
| [Clients' records](clients-records.md) | Two independent checks, under power cuts and restarts on bad disks |
| [Admitted weaknesses](admitted-weaknesses.md) | What became of those that had no bug's file |
| [Racing commands](racing-commands.md) | A seed races, pauses and kills the real commands, under faults of hosts and stations |
| [Replaced tests](replaced-tests.md) | An independent check that each is as strict as the one before |
| [Simulation](simulation.md) | Seeded runs of the real protocol, with an oracle that checks each packet as it leaves |
| [Simulating clients and operators](simulating-incidents.md) | Half of the seeds add their actions, judged by an independent replay of the log |
| [Judging overload in virtual time](dry-runs.md) | `statite dry-run` runs the production code over modelled apps and links |
| [A dry run whose stations release messages](dry-run-with-the-link.md) | It judges the median latency free of any machine's noise |
| [Placement that prices load](pricing-load.md) | A successor costs more the more traffic is booked on it |
| [Losing a whole plane](losing-a-plane.md) | Crews are not spread over three planes by default, since a third of hops would then be far |
| [Judging overload in real runs](judging-overload.md) | Overloads are computed from the scenario, and excuse only the sessions that are refused in them |
| [Ordinary life in a scenario](ordinary-life.md) | Opens, closes, growth and imperfect links excuse nothing, and memory must come back by the operating system's count |
| [The reference app](reference-app.md) | Every turn's output carries its host calls' results, so divergence is checked from outside |
| [Faults on real processes](lab.md) | The production host is held still at a phase while the lab strikes |
| [Link emulation](link-emulation.md) | A relay on loopback, which needs no root and which hosts cannot bypass |
| [A fleet's relay](a-fleets-relay.md) | It works on a beat and goes first, and the plan counts stations. On one machine it still polls |
| [The lab's own cost](lab-cost.md) | Its threads are counted by client batches: four for the farm in place of ten |
| [One run on many machines](fleet.md) | The first machine aims each fault, and every machine carries out its part |
| [The labs of a fleet](labs.md) | They share one secret, authenticate all that they exchange, and can rejoin a run |
| [Running the 600 sessions](fleet-600.md) | One run on 216 machines served every input safely, and missed the limits on the pause, on catching up and on refusals |
| [That run's figures](fleet-600-figures.md) | Its targets, machines and command |
| [The 600, after the work on limits](the-600-again.md) | Moves away from a slow host decide the pause, and the threads that clients wait for should go first |
| [One cell for each machine](cell-per-machine.md) | Each machine is a cluster of one cell, and machines share only the links and their bookings |
| [The app's half of the cost](the-apps-half.md) | NaNs are checked only where they show, small loops are unrolled, and long sums stay in registers |
| [What a replay costs](what-a-replay-costs.md) | Four fifths of it is the app's own code. Nothing that keeps three copies saves much |
| [A cheaper live thread](a-cheaper-live-thread.md) | A late thread keeps to our own packets, and code is mapped in huge pages. The rest is paid for each entry |
| [Cheaper bases](cheaper-bases.md) | Used memory serves the next base, packets gather, and a base whose donor is lost is resumed |
| [What a sync asks of the disk](requests-of-a-sync.md) | A log makes one write and a station two. The metadata is the file system's own |
| [What bases add to the tail](bases-and-the-tail.md) | A fresh huge page can hold a core for 5 ms, so bases take small ones where that is so |
| [Freeing memory slowly](freeing-memory.md) | A host can free apps' memory at a fixed rate, for virtual machines that stall when it is freed |
| [Sizing a run](sizing.md) | `statite plan` adds up the forecast's copies under the layout that the lab would use |
| [The console and the report](console.md) | They are one page, drawn from one view of the lab's events |
| [Can the checks fail?](planted-bugs.md) | Each planted bug is caught. The stories miss none, and the simulator some |
| [Mutation testing](mutation.md) | The protocol's tests must catch 95% of the mutants of its safety code |
| [Fuzzing](fuzzing.md) | libFuzzer targets go past each decoder into the code that uses its result |
| [The independent audit](audit.md) | A client, app and checker that share no code with Statite, and what they found |
| [Checks by testers](checks) | What each tester tried, what held, and the leads that are left |
| [Merging the fixes of version 7](merging-version-7.md) | What broke when the fixes met, and what was left alone |

## Results

| Decision | Outcome |
|---|---|
| [What stations cost](what-stations-cost.md) | 0.2 ms of latency for their own clients, and 6.5 ms for others |
| [Past runs](past-runs.md) | Every whole run that the results no longer list |
| [The baseline](baseline.md) | Later versions are measured against `927b9be` |
| [Against QEMU's live migration](peers.md) | Statite's pause is shorter. QEMU moves any program, and costs nothing between moves |
| [Every kind of fault](faults.md) | No run gave a wrong answer or lost an acknowledged input. Several missed a limit on time |
| [Lossy links](lossy-links.md) | With 1% loss every input is served, and the pause is within 10 ms of the control |
| [A whole plane passes](plane-pass.md) | The first runs, which failed because every session planned as if it were alone |
| [The long haul](long-haul.md) | Bases grow by 19% as the workload's state compresses less, which misses promise 14. A second scenario starts incompressible, to measure the runtime alone |

## Old names

| In older entries and commits | Now |
|---|---|
| seat | replica; in placement, a crew slot; in the terminal, a registration |
| witness | follower |
| remnant | recovered replica |
| papers, charter | replica metadata, session spec |
| bookmark, blueprint | base metadata, copy spec |
| roster | follower tracker |
| brief | directive |
| shun | exclude |
| reshaper, `reshape.rs` | membership manager, `membership.rs` |
| the source's service, gate | pipeline, client channel |
| visitor | local client |
| leap | delta sync |
| inquest, enquiry, standing | recovery, recovery probe, probe reply |
| refound | re-form |
| revived crew | stale crew: one that old disks brought back |
| courier, `statite-courier` | transfer manager, `statite-transfer` |
| patience | timeout, or longest delay |
| desk, clerk | admin handler, admin worker |
| usher, lookout | core affinity, stall watchdog |
| scrapyard, scrap | file pool, pooled file |
| janitor | cleaner |
| vitals, happening | live statistics, feed event |
| rig, hearsay | fault injector, host reports |
| door | gateway in the emulator, acceptor in the transport |
| chronicle | view builder |
| errand, weather, finale | in the simulator: pending operation, intensity, planned end |
| reign | in the model: leadership |
| brake (`BRAKE`, `SHARED_BRAKE`, `HOARD`) | back-pressure (`HOLD_CLIENT_BYTES`, `HOLD_SESSION_BYTES`, `OWN_CONGESTION_BYTES`, in `back_pressure.rs`) |
| the source's strain, outrun, `strain.rs` | load monitor, saturated, `load.rs` |
| look around, roll call, stranded, short-handed | review, waiting for a voter's first report, out of range, degraded |
| rescue, last call, haste | unplanned move, urgent window, early cause |
| reshape, enrol, dismiss, second thoughts | reconfigure, add a learner, remove a learner, `KEEP_UNWANTED_FOR` |
| right of way, unhurried | precedence between pre-votes, deferred |
| `Claim` (two types), `Origin`, `Job`, `Crossing` (two each) | `CpuClaim` and `TokenClaim`, `BookingOrigin`, `BaseJob`, `CrossingState` |
| in the simulator: dice, harm, meddling, trap, hazard | random number generator, fault kind, packet fault, trigger, turn fault |
| in the simulator: wish, orders, conduct, mixer, life | upgrade request, operator requests, client kind, simulated app, boot |
| a striped base's forwarder, crossing (`transfer/src/forwarder.rs`) | relay, relay link (`relay.rs`) |
| a transfer that is pressed; haste, insist | behind; urgency, `mark_vital` |
| inlet, outlet, reception | piece reader, piece writer, fetch state |
| a cramped disk | nearly full (`LogEvent::NearlyFull`) |
| the store's holdings, arrival, `gently` | session state, incoming base, `with_backoff` |
| a copy's agenda, seed | work queue, initial state |
| the client's ground (`ground.rs`) | transport (`transport.rs`) |
| a connection's gauge, watch, proof; knock | ack state, ack wait, peer info; `queue_incoming` |
| way, rivals, stage (of a base) | booked path, other bases, base status |
| rehearsal | the forecast's simulation |
| taste | preference |
| the lab's `Director`, `Strike`, `Sprung` | `FaultRunner`, `ResolvedFault`, `TrapHit` |
| the lab's meeting, callers, line, outlook | rendezvous, acceptor, connection, load forecast |
| the lab's `Story`, `Headsets`, `NeverMoved` | `SessionHistory`, `SessionClients`, `ReferenceOracle` |
| the checkers' `Standing`, the command's `Standing` | `EndState`, `LocalCluster` |
| the emulator's consignment, whereabouts, call, watch | due train, NAT entry, beacon, link usage |
| a dry run's `Outside`, `Watch` | `Environment`, `Recorder` |
| an operator's sighting, a host's standing, a session's fate | session survey, host info, liveness |
| a transfer's pulse, silence | heartbeat, transfer timeout |

The keys `share_scrap`, `scrap_mib` and `sync_patience` are now `share_file_pool`, `file_pool_mib` and `longest_sync_delay`. The old ones still work,
with a warning. Names on disk have not changed: pooled files end in `.scrap`, and a shared pool's directory is `scrapyard`.
