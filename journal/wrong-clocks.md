# The time on which two clocks agree

Credentials expire by a time that two machines' clocks agree on, and never by one clock alone. A process that finds its own clock more than 2 s from that time follows the sky by it too.

## The problem

Certificates used not to expire, because a wall clock may be wrong. With expiry left to TLS, a host whose clock is ahead refuses every good credential, and one whose clock is behind accepts those that have expired.

## The options

- **The local clock, with a margin.** No margin covers a clock that has been reset to 1970.
- **The latest time that anybody claims** never revives a credential, but lets one fast clock expire them all. It is used only until two clocks agree, since a refusal costs only time.
- **A time server** is a master, and is out of reach in a partition.
- **Any two hosts that agree.** Each host asks each peer once for each connection, and carries the answer forward on its monotonic clock. With one wrong clock, a pair that agrees is right. A crew has three hosts, so a host that can serve at all can find out, from the clocks or from a peer that has.

A host with an expired credential has reason to say that it is earlier, so its clock counts only when nothing else settles the matter.

## The wrong guess

The first version corrected only the time of credentials, and passed its test with a source that was an hour out. That test's hosts were in range for a whole day. A clock that is two days out shows an empty sky, and the test that uses one fails
if either correction is switched off:

| Whose clock is two days ahead | Without the correction | With it, in three runs |
|---|---|---|
| The client's | Refused as `NoHostInRange`, and not served in 60 s | No refusal |
| The source's | The client was not served in 60 s | No refusal |

The sky's time is corrected once, at the first agreement. Following every later one would let two clocks that jump together move the sky under a running session, which a single reading at the start never did.
That left hosts with a wrong time for good, and [has since changed](bugs/h12-wrong-time-outlasts-clocks.md).

## Left open

- An error under 2 s is not corrected, and makes handovers that much early or late.
- A terminal must reach one host before it can know. It dials hosts at random until then, which is quick among four and slow among 1,600. It asks the time only of hosts whose credentials expire.
