# Dialling on slow links

A client sees nothing of a message until it is whole, so a slow link looks like a dead station. That had been mended down to 24 kbit/s, but only without TLS, which every real headset uses.
With it, a large output never came (H2665), and a client with live data never connected (T2668). The suite for clients had one check with TLS, on a fast link.

## The decision

- A TLS record fits in one packet.
- In each client one class, `Stations`, does all dialling. It has at most two connections. The JavaScript client's rules had been spread over its session.
- Its patience grows whenever a connection is left for its silence, and shrinks only after 10 s of steady messages.
- Probes need a link that has fallen silent, and back off.

## The size of a record

The longest silence at 24 kbit/s comes before an output's first part of 2,075 bytes: up to 0.5 s since the last `alive`, and then all the packets of the records that hold the part. The limit is 1.8 s. These are calculated.

| Record | Longest silence | More bytes | |
|---|---|---|---|
| 16 KiB | 6.0 s | 0.1% | As it was |
| 2 KiB | 1.9 s | 1.1% | The report's suggestion. A part is just too long for one record, and two take three packets |
| 1 KiB | 1.9 s | 2.1% | Three records, and three packets again |
| **1,400 bytes** | 1.5 s | 1.6% | Two records in two packets |

Ending a record with each message would be exact. But the WebSocket library joins messages before it writes, and a write for each would cost every fast headset.

## Patience

A proxy that ends TLS makes large records anyway, so the clients had to change too. In virtual time, with records of 5.5 s, the old client dialled 43 times in 90 s and got nothing.

- The wait for `moved` was set back by any message, and `opened` always came. After any message the wait is now the one for an output.
- With two stations it did not grow either, since the other always took over first. Both ways of leaving now count.
- At 24 kbit/s a part takes 0.7 s, and sometimes one more packet. The other station is tried after 0.8 s, and a change begins the output again. So a part that takes 0.4 s doubles the patience at once.

**A wrong guess.** That was thought to settle it, since it passed in virtual time and in the first real run. But connections that have been given up still take their outputs from the link that all share, and 11 of the next 12 runs failed. Lifting the limit of 7.2 s on the wait for `moved` did not help. It is open, as [T3390](bugs/t3390-large-records-on-a-shared-link.md).

One wait for both was rejected: after an outage it would be 7.2 s long, and a station that then froze would be left 5 s late.

## Probes

A probe that a full link delays looks like one that an outage has swallowed, so there is no feedback to steer by. The time is from a link's return to service, in `headset/test/slow-links.test.js`. A handshake has 4 kB there, and the queue has no limit, which is the worst case.

| Link before and after | Outage | Every 0.1 s, as it was | From 0.2 s, growing at once to 2 s | The same, to 3 s | **0.1 s for 12 s, then to 3 s** |
|---|---|---|---|---|---|
| Fast, fast | 10 s | 0.07 s | 0.17 s | 0.17 s | 0.07 s |
| Fast, fast | 100 s | 0.07 s | 1.4 s | 2.2 s | 1.8 s |
| 24 kbit/s, 24 kbit/s | 10 s | Over 200 s | 3.6 s | 3.6 s | 3.6 s |
| Fast, 24 kbit/s | 60 s | Over 200 s | 3.8 s | 3.0 s | 5.6 s |
| Fast, 24 kbit/s | 10 s | Over 200 s | 155 s | 64 s | 156 s |

Growing at once looks best here. But on real processes overlays were then current 0.31 to 1.35 s after an outage of 10 s, where the limit is 1 s. The likely cause is that Node.js uses up several dead connections first, one for each probe. With the last column it took 0.32 to 0.42 s in six runs.
A short outage of a fast link is the common case, so that decided it.

**A wrong guess.** The first version went back to quick probes when one was answered, since the link was up. On a slow link that filled it again, and the fourth row never ended. The time that an answer took now sets the pace.

Probes without TLS are cheap, so their time sets no pace. A page that came over TLS may not send those.

## Left alone

- The last row. A link that returns slow must carry the rest of the quick probes. A real queue would drop most of them, but that was not measured.
- A piece of a transient output has 4 KiB, which takes 1.4 s at 24 kbit/s. By calculation that can pass for silence, with or without TLS.
- Probes were run under Node.js and against a stand-in, and not in a browser.
