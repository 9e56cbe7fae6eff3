Open. **T3431: where logs nearly fill the links between planes, sessions are refused more often than they were.** In dry runs, about one seed in fifteen has a refusal. One of the fixes since `614efd21` probably brought it in.

These are dry runs of draw 189, whose load is 1.17. Each build had its own seeds, apart from the first two.

| Build | Seeds | With a refusal | With one for good |
|---|---|---|---|
| `614efd21` | 24 | 0 | 0 |
| `ba892045` | 24 | 2 | 1 |
| Three builds between them, with the floors and some other changes | 66 | 4 | 1 |

Those two for good were before [a source stopped waiting for votes](t6-refused-for-good.md#a-source-waited-for-votes-that-could-not-move), and were not traced.

- **Cause.** Not traced, and the counts are small. The earliest build that shows it has little else than the floors of [T2740](t2740-wandering-delay-starves-a-backlog.md) and its kin. But in the one run that was traced, no backlog was paced before the refusal.
- **Test.** None that is expected to fail, since which seeds show it changes with every change of the protocol. `followers_behind_full_links` fails if one of its 20 has a session refused for good.

Found by a model, while tracing a failure of that case.
