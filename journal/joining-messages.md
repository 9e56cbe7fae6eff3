# Joining a round's messages

A host encodes a round's messages to each other host once, one after another, into one buffer for each of four lanes. Appends, acknowledgements, heartbeats and directives all go that way.

## The problem

In a profile of 16 sessions with no compute, encoding and queueing took 4% of the live thread, decoding 2%, QUIC's streams about 7%, and Raft with our code around it about 8%. Each session's message was encoded twice, and had its own stream frame on one of 16 lanes.

## Options

The same load for 7 s at `eaeac121`, twice each, switched by a temporary patch. The machine's load average was 200, so **only differences of over 10% mean anything**. The last three rows include the two before.

| | µs an input |
|---|---|
| No change | 71, 67 |
| A host's sessions tick together | 65, 69 |
| And a sync that nobody awaits wakes nobody | 68, 68 |
| **Joined, on four lanes** | 70, 65 |
| Joined, on one lane | 69, 58 |
| On four, with entries as slices of the buffer | 68, 64 |

None of these shows a gain. The profile bounds all of them together at about 3 µs.

- **Four lanes, not one.** At 0.1% loss and 14 packets a tick, one lane would be held up for 13% of the time, and both followers' for 1.6%. With four that is 0.1%, and with 16 it was 0.02%. These are estimates. Choosing by measured loss would reorder appends at each change, which costs a round trip.
- **Entries are copied out of the buffer.** A slice saves one copy of 1 KB, and lets a quiet session's 2 MiB of cached entries keep hundreds of megabytes of its neighbours' buffers alive.
- **Acknowledgements keep their encoding.** Those of 18 sessions take about 1 KB, so an array of fixed records would save no packet.
- **Sessions do not tick together yet.** That should save 40 wake-ups a second for each, but with it seed 945 of the simulator meets R225, which is open.
- **Heartbeats stay while appends flow.** They are 2% of the messages, and Raft relies on their answers to repeat lost appends.

## The roofline

Copying and encrypting an input's 220 bytes for two followers takes well under 1 µs. Appends and acknowledgements took about 8, before the system calls, spread over functions of which none has 1% of the machine. I take that for misses in the cache, and did not count them.
