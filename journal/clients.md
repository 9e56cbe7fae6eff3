# Clients that come, go and share a token

One process holds a token at a time, by a claim in the log, and the inputs that it repeats are compared with hashes before they are acknowledged. Clients that leave
give up their place at once and expire later, and a broadcast is stored once however many are owed it.

## The problem

At `2a20481`, with no fault:

| What happened | Result |
|---|---|
| One token opened afresh at two terminals | Inputs acknowledged that are not in the history, 20 times of 20 |
| Ten clients left, and the app broadcast 28 MiB | Ten copies of it made the base too large to seed, and service stopped |
| Seventeen clients, one after another | The last was refused for good |
| Followers stalled for 150 ms during a burst | A client that confirmed promptly was dropped for good |

## One holder

An acknowledgement is a number, and two processes with one token each took it for their own.

| Option | Why not |
|---|---|
| Let the transport allow one connection for a token | Each host decides alone, so the two can be connected to different hosts across a handover |
| Put a running digest of the inputs in each acknowledgement | The headset would have to save it, which changes the terminal's protocol and every client |
| A claim in the log, and nothing else | Two processes that resume from the same saved state would still take each other's acknowledgements, one after the other |
| **A claim, and a hash of each recent input** | Chosen. The headset keeps what it kept before |

A claim costs a new process one commit, and one more round trip if it displaces another. The hashes cost four bytes for each input.

**My wrong guess** was to keep the last 65,536 hashes. The simulator's test of flat cost failed at once: its slow client took most of an hour to fill them, and disks grew by 60% between handovers
200 to 400 and 400 to 600. A client can resume only from its last confirmation or later, so the hashes are now kept from there, and 1,024 more.

## Broadcasts

Each account lists the numbers of the outputs that were addressed to it. Every other number is a broadcast, found by subtraction in one shared list. Broadcasting touches no
account, and only the slowest reader's confirmation looks at the others. A list of references for each client would have been simpler, and would have made every broadcast cost
something for each of a thousand absent clients.

## Expiry

An hour is counted in uptime that the source logs while it holds its lease, so no clock is compared and no outage counts. An idle session logs it only while someone is away or a failure is recent.

## Back-pressure

It counted committed output only, so a stall let the source run far ahead, and the commit then delivered more than a client may hold. Uncommitted output now counts against every client.
That leaves the case in which one client's inputs produce output for another. A receiver that confirms each output within a second now holds up the whole session at 16 MiB. One that does not is
dropped at 32 MiB as before, because a stuck headset must not stop the others.
