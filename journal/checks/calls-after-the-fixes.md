# Calls, jobs, secrets and moves, after the fixes

A model that had written none of the fixes read them, and tried them on real processes beside the release `58693543`.

## Found

The release has none of these with the same trigger.

- [H3042](../bugs/h3042-handovers-renew-the-doubt-of-a-conflict.md): handovers keep a true 409 from the app, and hold all later calls to that service.
- [O3040](../bugs/o3040-basic-user-masks-colleagues.md): the domain of a Basic user is overwritten in answers.
- [T3041](../bugs/t3041-far-client-holds-a-session-on-a-bad-host.md): one far client holds a session on a host that another cannot hear.
- [S3043](../bugs/s3043-short-key-leaks-during-an-upgrade.md): a short Basic key is not masked during the upgrade.

## What held

- Two runs of 80 s had 1,389 calls and 3,958 jobs, under 92 kills, freezes, drains, moves and upgrades of the app. One cluster began on the release, and was upgraded and raised in mid-work. Its server honoured keys, behind a gateway that repeated requests. Both servers were slow, broke connections and gave 502s.
  No order was filed twice or out of order. For calls made once every host was new, no result was false, repeated or out of order. Every job's state followed from the one before, or was said to be lost. Both sessions then closed.
- A true 409 for an effect reaches the app after 301 s and three handovers. So does one for a call under a still sky.
- An operator's move to a host whose ground link is late or cut costs about 1 s, and no refusal.
- At version 6, a station that is 0.8 s late to every host causes two moves in 50 s. No run showed a session bouncing.
- A late ground link at the source, 5 s after a late station has recovered, costs 1 s.

## Left

- The clients' fixes, H2642 and O2923 were only read. So were O2760, and the moves for limping and for starved jobs.
- Restores, and closes with calls still open, were not run.
- A password that is mostly a common word, such as `Maintenance2026!`, should have that word masked in every answer, by the rule on over half of a secret.
- `json: null` in `statite.call` still sends a `POST` with the body `null`. That may be meant.
- The count for slowness is shared too, so a session that often has a backlog may be held on a host that limps.
