# Memory, backlogs and moves, after the fixes

A model tried the fixes of [memory](../one-account-of-memory.md), [backlogs](../a-backlog-always-drains.md) and [moves](../moves-at-the-limits.md) on real processes, with small limits and three hosts. What held was run once.

It found [T3462](../bugs/t3462-past-ledger-stops-an-upgraded-session.md), [T3460](../bugs/t3460-past-ledger-keeps-followers-cold.md) and [T3461](../bugs/t3461-sound-moves-count-as-futile.md). `58693543` has none of them.

## What held

- A session that was held for memory could be moved, saved, upgraded, closed with a save and restored. It came back after all its hosts were killed. The hold ended when the headset returned, and when it expired.
- With no earlier lateness, a source that lost its link down to the ground was left in 1.0 s, three times running.
- A client sent and got 2.4 MB a second over a round trip of 160 ms, then with 2% of loss, and then on 4 Mbit/s. New stations with old hosts, and the reverse, served about as much as the last release or more. Only new ones with new hosts kept up.

## Leads

- When a link narrowed to a third of its traffic or less, both ways, the session moved once, and its client was told `unreachable` five times. That was so in both of two runs. At 1 Mbit/s the last release did not move, and said so three times. The design names this cost.
- By reading, a session whose outputs are the larger part of its ledger runs no answers, even if taking them would end its hold.
- Not tried: large assets, the replay of large calls, many idle sessions, the estimate of a declined session, clients' turns under `hold_inputs`, far watchers, a limping or saturated source, and raising the version during a hold.
