Open, and not reproduced. **T23: three clients that had been silent for four minutes, on lossy links, were neither served nor refused for 5 s after returning.**

## How it showed
In one run of the lab. Its relay was behind, and the checker may be at fault.

## Attempts
Six hosts and a terminal ran as processes, with 3% loss on every link. Six clients were served, sent nothing for 240 s, and then sent one input each, in turn. Each row is one run on a busy machine.

| Meanwhile | The last client was served after |
|---|---|
| A host rose every 7 s | 0.09 s |
| The same, with the terminal frozen | 0.83 s |
| The sky stood still, with the terminal frozen | 0.91 s |

These runs had no load, and did not use the lab's relay, clients or checker. Those are where to look next.
