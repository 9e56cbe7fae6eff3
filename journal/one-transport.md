# One transport for effects and calls

## The problem
Five bugs had two causes. `ureq` writes a body with blocking calls, so it heard no early answer ([O2721](bugs/o2721-early-answer-goes-unheard.md)), overran its deadline ([T2725](bugs/t2725-stalled-upload-outlasts-its-deadline.md)),
and could not tell a slow upload from silence ([H2720](bugs/h2720-repeats-starve-an-upload.md)). And only the host that had claimed a call could repeat it, so a move or a kill stopped its repeats ([T2652](bugs/t2652-handover-stops-a-calls-repeats.md), [T2603](bugs/t2603-lost-source-holds-calls.md)).

Only the chosen options below were built. The others were reasoned about.

## The connection
| Option | Verdict |
|---|---|
| `hyper` | It reads while it writes, but brings an async runtime into a host that has none. The lease, the tidying of malformed answers and the progress would still be ours, beneath it |
| `libcurl` | It has all three, but is a C library with its own TLS. It repeats a request on a kept connection by itself, and has no place for the lease before each write |
| Queue the whole body in memory, and send it while reading | The least code, but 12 MiB more for each open request |
| **A socket that never blocks beneath `ureq`'s TLS, and one loop above it** | Chosen. `socket.rs` holds at most one piece of 128 KiB. `connection.rs` waits for room or input, and reads through TLS, so a session ticket is no answer |

That replaced four wrappers' loops: `early_answer.rs`, the one in `trim.rs`, the hanging up in `gate.rs`, and `ureq`'s two TCP connectors.

**Progress is what the peer has acknowledged** (`SIOCOUTQ`), or sent. Writes show nothing: the kernel takes up to 4 MB, which is all of the 2 MiB that H2720's case sends over 33 s.

**An early success does not stop the body.** The bug's report suggested stopping at any final status. But a server may say 202 and go on storing, and the app would be told of a body that was cut short.
Giving up after 10 s of silence has the same fault after a longer pause. So only a status from 300 stops it, and a success that is never read on is unknown at the deadline.

**A status does not end the exchange.** Taking it for the end was a wrong guess, since a server may answer as it reads ([O3441](bugs/o3441-next-call-cuts-an-accepted-upload.md), [O3442](bugs/o3442-long-answer-cuts-an-accepted-upload.md), [T3440](bugs/t3440-early-refusal-never-ends.md)).
So the connection follows an early answer to its end. To follow every answer would be one rule fewer, but a large download or an endless stream would then hold its call until the deadline.

## Repeating beside another host's request
| Option | Verdict |
|---|---|
| The old source goes on repeating | Its link to the service may be what is dead, and it has no lease |
| The old source hangs up once it is silent | A slow call loses its answer, and the new source would believe a 202 for a key that is still running |
| The new source counts 5 s for itself | It cannot see progress, so each move would add a copy of a slow upload |
| The old request is remembered only by the new source | After one more kill nobody knows of it, which is [O2760](bugs/o2760-lost-successor-believes-a-202.md) again |
| **The ledger keeps each claim that may be open** | Chosen |

The old source answers `Silent` when it would have repeated the call. The new one claims it, and gives `Attempts` each earlier claim as one more open request, which ends when that host's news is final.
So there is no new rule for what to believe. An adopted conflict is never believed, since a repeat that its host knew nothing of may have caused it.

A sender that does not answer is silent after 0.5 s, and lost after 5, as before. To call it lost at once would have been shorter, and would have believed a 202 while a host that was only cut off had the real answer coming.

## Requests to a silent service
Each call left ten requests open after 3 minutes, so 120 sessions filled the host's limit of 1,024 ([H905](bugs/h905-silent-service-exhausts-descriptors.md)).

| Option | Verdict |
|---|---|
| Always keep only the first request and the latest | It deletes the limit. But a repeat that is hung up may yet succeed where the first was rejected, and the app would be told of the rejection, with no fault at all |
| Make no more repeats | That was [H1261](bugs/h1261-full-budget-hides-a-services-return.md) |
| One thread for all sockets | It saves the threads and not the files, and needs another HTTP client |
| **A limit of 256** | Chosen. It is the rule that there was, reached sooner |

## Left alone
- At that limit, a repeat that was hung up counts as a lost answer, with the risk in the first row.
- Effects and calls still count silence in two places: the host's threads for effects, and the protocol for calls. Both go by the same reports.
- An early success that is complete is given while the kernel may still have up to 4 MB of the body.
- An upload that stalls for 5 s with no success is repeated. If it then goes on, the two share the link until one is answered.
- The simulator's servers report no progress, so only stories and cases test that.
