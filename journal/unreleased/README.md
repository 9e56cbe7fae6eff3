# Work that was never released

Commit `b38d524f` holds features and speed work that were built on `193c9407`. CI refused that work twice. Independent testing had meanwhile found that `193c9407` could lose data,
so the next commit returns to the tree of `193c9407`, and only fixes followed. The work's separate commits were not kept, so the hashes that these entries name cannot be checked out.

The files here are its journal. **"Fixed" in one of them means fixed in `b38d524f`.** [The known issues](../../README.md#known-issues) say what is open today.
`git diff 193c9407 b38d524f -- journal` also shows what it added to older entries.

## Finished

| What | Entries |
|---|---|
| Parking idle sessions | [parking](parking.md) |
| Stations' metrics | [watching-a-fleet](../watching-a-fleet.md) |
| Commands in a sky of 1,600 hosts | [finding-sessions](finding-sessions.md) |
| Slow hosts, slow links and overload | [limping-hosts](limping-hosts.md), [slow-links](slow-links.md) |
| Clients that send a successor copies of their inputs | [what-a-pause-is-made-of](what-a-pause-is-made-of.md) |
| A faster lab | [dry-run-on-many-cores](dry-run-on-many-cores.md) |

## Not finished

- The 600 sessions were never run. [The smaller test of the North Sea](fleet-600-again.md) never passed.
- The farm's pause was [worse than the release's](bugs/t555-farm-tail-is-worse.md).
- The cases for skies of over 64 hosts were not in CI, because of [O453](bugs/o453-starved-hosts-never-connect.md).
- O480, O531, O532, T350, T481 and T552 were open. Their files are in [bugs](bugs).
- **Do not take up [recovering without some voters](missing-voters.md).** It can fork a session ([R553](bugs/r553-station-forgets-a-grant.md)). A recovery needs every voter's answer or confirmed revocation.

## Its fixes of bugs in `193c9407`

| Bugs | Today |
|---|---|
| R330, R340, H425, K510, O510, and T510 as part of T15 | Brought back, each with its file in [the journal of bugs](../bugs) |
| T11, T21, T280, T300, and parts of T5, T6 and T22 | Brought back with the features that they rest on |
| O451 (now T911), O176, and parts of T8, T9, T12 and R130 | Not brought back. The files here have the traced causes |
