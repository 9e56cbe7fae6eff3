# The protocol retransmits to clients itself

## The problem

One host emits at a time. A transport that retransmits on its own breaks that promise without the
protocol knowing: the source fences, or is frozen past its lease, and the transport then resends an
output from the old term.

## Options

1. **QUIC streams, reset at the fence and when the lease ends.** The least code. But every path into
   the transport's timers has to check every session's lease first, a reset can discard outputs that had
   already arrived, and the simulator would be testing a model of the transport in place of the real
   retransmission logic. A stream also ends with its connection, so the protocol needs its own numbers
   and its own resending from host to host in any case.
2. **QUIC datagrams, and one small numbered stream in the protocol** (`stream.rs`, about 200 lines,
   used in both directions). Chosen.

Only the second was built: the first fails a safety promise unless it is given most of the second's
machinery, so there was no trade-off to measure.

With datagrams, every byte that a client sees leaves from one function, `Service::emit`, after one
check of the lease. Between hosts there is no such promise to keep, and Raft copes badly with
reordering, so those messages do use streams.

## What it costs

An input larger than a packet is fragmented, and losing one fragment loses all of it. At 1% loss a
64 KiB input needs a second try about two times in five. Headsets send packet-sized inputs, so this was
left alone.
