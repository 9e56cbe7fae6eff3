# Clients and connectors, at `58693543`

A model read the terminal, both clients, the API, the SDKs, and the code for calls and jobs, and then tried its leads on real processes of the release build, on three shared cores.
It found no loss of acknowledged data. It found four wrong answers, none of which takes a fault:
[O2922](../bugs/o2922-restore-gives-a-second-last-turn.md), [O2923](../bugs/o2923-js-call-without-a-body-is-posted.md), [O2921](../bugs/o2921-removal-reuses-transient-numbers.md) and [O2920](../bugs/o2920-close-leaves-an-input-pending.md).

## What held

Each ran once, unless it says otherwise. None of these was kept as a case.

| What ran | Result |
|---|---|
| 256 JavaScript headsets of 16 sessions at one station, with five inputs a second each. Then moves, a killed station, a killed host, a frozen station, and all hosts killed | Every output was right and in order. Only the last fault brought refusals. The longest wait for an output was 0.9 s after the killed station, and 1.6 s with the frozen one |
| Two C# and two JavaScript clients, in two runs of 130 s. Links were cut and faded, clients restarted from positions, hosts and stations killed, hosts frozen, and the session moved | Of 5,517 inputs, each that failed was reported with the right `undone`. Each of 1,382 `pending` came once and was `settled`, after its `failed`. Transient outputs had exact `missed`, and no repeat or orphaned dependent frame. Live inputs came whole and in order |
| JavaScript's `inheritedCall`, through two upgrades, with an unknown call, a held call, and calls made in `exportData` and `importData` | Each was sent once, in order, and each result reached a version |
| The Rust SDK's `closing`, with calls and jobs, also across a move and a restart of all hosts | One last turn each time. Jobs that ran out of memory or time, or returned too much, had true results |
| About 50 forms of request and answer to a named service, with and without `honours_keys` | Right, apart from O2923 |
| 17 forms of HTTP request to the API, and 11 odd names | Right |
| The API's list of clients and its tokens, after `cluster revoke client` and `revoke credential` | Right |
| The API's tokens of 5 s, renewed seven times at a terminal and a station, across a kill and a move | No refusal until the last had expired |

## Leads that were refuted

- **A new connection repeats the last 40 ms of transient outputs.** `Recent::Claim` prevents it, and the runs above had no repeat.
- **A half-open connection under a renewed token disturbs the next at the same station.** In three tries the longest wait was 0.13 s.
- **A close hides a successful call whose answer the app has missed.** `untold_answers` lacks it, but `calls` names it.
- **A station with more than four threads of headsets loses connections to `MAX_CONNECTIONS_PER_PEER`.** By reading, each shared connection is a peer of its own. Only three threads were run.

## Leads that are left

- **Jobs under a quota of processor time were not tried,** since no control group was set up. By reading, `SCHED_IDLE` does not keep jobs from using the quota up, and the kernel would then stop turns too. Hosts read only their group's limit on memory.
- **The exceptions that the manual gives for effects were not run:** a restore with both `--accept` flags, a rollback with the time in a body, and a service that ignores keys.
- Seen once: a JavaScript `closing` that awaits a timer before its call never makes that call, and the close exits with 0 and says nothing. It is the known limit that timers stop at a close.
- Seen once: a call that `close --save` reported as not sent is unknown in the restored session, and holds up later calls until the app gives it up.
- By reading: at a station with 256 headsets, one that has renewed its token cannot connect again until its old connection has timed out, since the registry goes by the first token.
- By reading: a process that was away while another joined afresh can still resume, if no output was confirmed meanwhile. Its new inputs are then taken for repeats if their bytes are the same.
- By reading: if a `serving` handler throws as a long silence ends, both clients drop the message that ended it. Neither checks outputs' numbers.
- By reading: JavaScript's `sendLive([])` sends an empty input, where C# throws.
