Partly fixed. **O2380: once every station of a site has restarted, two dead satellites near it stop all creations, and fail `session list` and `status`.** Nothing is lost, and sessions are served.

- **Trigger.** Both stations of one site restart, as they do in an upgrade. Two hosts that are dead and not revoked come near that site. With 3% of 1,600 dead, that is so at some site most of the time.
- **Harm.** `create` and `restore` refuse every name, at every site, and so does the API. `cluster revoke host` for the dead ones ends it, and `--name-is-unused` gets past it.
- **Cause.** A restarted station cannot show that its disk is current, so it speaks only for hosts that have listed their sessions to it since. A dead host never does. That is the rule which keeps a silent crew's name (O911).

`b38d524f` [counted a silent host only if it had been near the site when it was last heard](../unreleased/bugs/o450-dead-satellites-block-commands.md). That predates O911, and needs the model first.

## Fix
A station that restarts beside a running one takes over the hosts that the other speaks for, once it has copied all its records from one start of that station (`protocol/src/station/coverage.rs`).
The first page of a copy names those hosts, in runs. The rule has unit tests, and is not in the model.

## What is left
- If all of a site's stations are down at once, nothing shows that their disks are current, and the refusal returns. Their disks could be backups from before a silent crew's session, which is O911.
- Stations pass this on only at protocol version 7, so the upgrade to it still has the bug.

    audit/cases/run O2380
