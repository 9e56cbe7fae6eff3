# Marks on the way

## The problem

Once [both stations noted](stations.md) every commit, a commit crossed the ground link three times: the note down, the answers up, and the outputs down.
The farm's median went from 15.8 ms to 24.7, over a floor of 12.8 (T1403). Nothing that this had made safe could be given up.

## The options

| | Farm's median, ms | |
|---|---|---|
| The source waits for both answers (`3b93b6a9`) | 24.7 | |
| One station notes, unsynced (`b38d524f`) | 15.8 | Not safe |
| The outputs wait at the client's station | 17.1 in a prototype | Chosen |
| That, and early notes | 1.1 less | [Below](#early-notes) |
| [The ground holds the log's tail](ground-tail/README.md) | 8.2 in a prototype | Its model has a silent loss |

[protocol.md](../docs/protocol.md#stations) has the rules, and [another entry](modelling-vouches.md) their model. `source/release` decides what leaves a source, and `station/vouching.rs` what leaves a station.

## Decisions at the source

**When to send a message again.** The stations' answers reach the source a little before the word of release, since that takes a hop at the site and the station's tick.
Sending at the answers would send nearly everything twice. Always waiting for the word would slow every input of a site with no link. So the source waits 5 ms only where word has been coming.

**A station that releases nothing.** The first version went on sending it every message, which doubled what the ground link carried. It is now tried every 300 ms.
A try sends all that the client has waiting, in order: one message alone would overtake the others, and the client would take the gap for a loss. For the same reason nothing overtakes a refusal.

**The word is not cumulative.** That would spare a few copies. But a station drops what it has held for 50 ms, and may then release a later message. The source's copy of the earlier one is the fastest repair.

**The word proves nothing.** Any holder of a token can send it. So a released message stays at the source until it is noted, and only then can a report on inputs go in a copy of it.

**Whom to await.** A new source knows that the first station is relied on, and learns of the others from an answer. Awaiting only those that are relied on would therefore release its first messages on one station's word. It awaits every station that is not late.

## Figures

These are from before early notes came back. **The median was 5.6 to 6.6 ms above the floor, against a target of 3.5.** It was 11.8. With every file in memory it is 4.0, so the two syncs in series take about 2.5.
These are single runs of the farm under a sky twice as fast, on two machines. [The farm's tail](the-farms-tail.md) has them all, with the disturbed ones.

| | Median above the floor, ms | Pause p50, p95 | µs an input |
|---|---|---|---|
| Before, under the real sky | 11.8 | 5.9, 11.1 and 6.9, 9.0 | 134, 123 |
| Outputs wait at the station | 6.5 | 7.5, 11.6 | 142 |
| The same on another machine, with a live thread that yields | 5.6 | 6.0, 9.0 | 135 |
| That, and early notes | 4.6 | 8.6, 10.4 | 139 |
| Bare marks, and stations' files written in advance | 5.5 | 6.1, 8.8 | 131 |
| That, and early notes | 4.1 | 7.7, 11.1 | 136 |

A cut link and a dead station were tested in stories, in the simulator and on real processes, but these runs did not time them.

## Early notes

**Built, not kept at first, and [brought back](#brought-back)** (`ae685a8d`, with stories in `216e79fb`). The source syncs at once, and tells its voters how far. A voter that has synced as far knows of the commit a hop before the source, and sends the mark itself. So the stations have synced when the outputs arrive.

They take 1.0 to 1.4 ms off the median, which still misses the target, and add 1.6 to 2.6 to the median pause. The pause is measured against the median, so whatever a successor's first outputs do not gain is added to it.
At first a successor offered nothing until a station had released one of its messages. A trial in which it offered at once still paused for 0.7 to 1.2 ms longer than with no early notes.
The last commit has the fence say which stations release, to the same end, and was not timed. No early note has been run under faults on real processes.

They need [one more rule](modelling-vouches.md#what-they-found) than was planned: a refill waits until the commit has reached the last offer.

### Brought back

[The stages of an input](stages-of-an-input.md) showed the stations' sync as the largest by far. The second design takes 1.2 ms off the farm's median, and adds about 0.5 to its pause. The rules of safety are the first one's, and so is their model. It differs in these ways.

| | First | Now | Why |
|---|---|---|---|
| An offer | Was a message of its own, after each sync | Goes with the next append | It costs no packet, and wakes nobody |
| The source syncs | At once, and is woken for it | Within 1 ms, and is not | The marks still arrive 2.6 ms before the outputs |
| Which sessions | Those whose station releases | Those with four entries uncommitted, and any in a term's first round trip | Only they have a next append in time. The fence need say nothing, and clients with no station gain too |
| Which voters | Any in range | Only one with a base, and only if the source has one | Otherwise a mark could be ahead of what a second disk can rebuild |

**The stories showed a longer pause for clients with no station.** Their messages leave on the answers to earlier notes, which now tell of early marks. A new term's first entries have no earlier notes, and so lost a hop against the usual wait.
A successor therefore asks the stations again with each offer, until its term has a commit. That also takes a near hop off the pause of a crossing that is not prepared.

Of six rules that were left out in turn, the first attempt's stories, once adapted, caught three. The stories of a joint crew and of a refill passed without their rules: it seems that one never reached the voter that mattered, and in the other the lease had ended first. They now fail without them, and so does a new one for the base.
Of 4,200 fresh seeds, none broke a rule of safety, but the simulator's load is seldom busy, so most of its offers are a term's first. One of the fixed seeds met [R2320](bugs/r2320-slow-source-holds-up-a-recovery.md).
Six runs on real processes with busy sessions and faults, among them 11 disks put back, lost nothing of 375,000 inputs.

## Bare marks

**Built, not kept at first** (`b4335553`), **and [brought back](the-hosts-tick.md#three-changes-to-the-protocol).** Each commit costs the source two answers, a word, and a poll for each. The farm's busiest live thread had 8,600 rounds of over 1 ms in 48 s, against about 2,000 in 100 s before.
So while word of release came, only one note in 20 ms was answered, the other commits went as marks that are only vouched for, and a word caused no poll.

One run cost 131 µs an input against 135, on another machine, which is no clear gain. The price is up to 20 ms more, once, when a station stops releasing.
Three runs on real processes with 68 faults lost nothing. Of 750 seeds none broke a rule of safety, but 37700000137 had a refusal that it should not, and that was not traced.

Its parent, `e18014b0`, has tests of the decisions above: the tries, the order, live outputs and the fence. They have been run only together with bare marks, so they are not in the tree yet.

## Left alone

- Effects, calls, operators' answers, refusals and clients with a connection of their own still wait for the answers.
- When a station dies, its partner's clients wait 200 ms for it to be late, as before. Only the source may say so.
- If a sync takes about 50 ms, the station drops some messages and releases later ones. Four such gaps in 2 s make a client ask for spare copies for a minute. That has not been seen, and was not looked for.
- Whether two disks can rebuild a commit is still decided in `member/redundancy.rs`, and the last look at the lease in `live/act.rs`, which alone has the clock. `source/release/mod.rs` lists every condition.
