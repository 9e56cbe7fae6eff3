Fixed. **T23: three clients that had been silent for four minutes, on lossy links, were neither served nor refused for 5 s after returning.**

## How it showed
In one run of the lab. Its relay was behind, and the checker may be at fault.

## Attempts
Six hosts and a terminal ran as processes, with 3% loss on every link. Six clients were served, sent nothing for 240 s, and then sent one input each, in turn. Each row is one run on a busy machine.

| Meanwhile | The last client was served after |
|---|---|
| A host rose every 7 s | 0.09 s |
| The same, with the terminal frozen | 0.83 s |
| The sky stood still, with the terminal frozen | 0.91 s |

These runs had no load, and did not use the lab's relay, clients or checker.

## Cause
The reference app makes 60 kB of outputs a second by a timer, so such a client has missed about 14 MB. The first of those ended its refusal (`client/emit.rs`).
Its inputs were then held, or their outputs waited behind the others, and the client took each old output for service.

A story shows this. The lab's run was not repeated, so it is inferred that its cause was the same.

## Fix
Until it has the outputs that were waiting when its refusal ended, a client that goes 1.8 s without a served input is refused again, as `Behind` (`client/outage.rs`).

## Cost
Such a client is told of two refusals for one outage.

## Test
`a_client_that_returns_to_many_outputs_is_served_or_refused_within_2_s`.
