# A station's first start

A station took an empty directory for a new disk, and for a new site unless a host said otherwise. Both guesses can be wrong.

- On a mount point without its disk it was refilled and relied on. The real disk then came back as an old one, with no backup ever restored ([R901](bugs/r901-one-station-hides-a-rollback.md)).
- Emptied stations beside a silent crew said that the site had no session, and its name was given away ([O911](bugs/o911-emptied-stations-give-a-name-away.md)).

## Options

- **Refuse an empty directory, and require a command that formats it.** This is the simplest. It breaks every script that sets up a cluster or adds a station, and an unmounted station would not even serve its headsets. It was not built.
- **Give each directory an identity, which the other station remembers.** That needs no operator. It does nothing for a site's only station, or for two that are unmounted together. It was not built.
- **Chosen: run on an empty directory, but take no refill there until it is initialised.** Sessions that are announced to it may rely on it, since the real disk will visibly lack their records.
  `add-stations` and a site's first `create` are already an operator's acts, so they initialise it. Only a replaced disk needs a new step.

Refusing refills was not enough, as writing the model showed. A station on a mount point must also not make another current, answer for an earlier session's close, or let another be revoked.

A first `create` initialises a station only once it has copied the others, every host in reach has listed its sessions, and none of them knows of an earlier one.
So it is wrong only if every station is unmounted, every crew is silent, every other host in reach has restarted, and the operator overrides the refusal with `--name-is-unused`.

## Names

The first draft never let a station speak for a host that it had not heard from. A new cluster with three of six hosts started could then create nothing without `--name-is-unused`, and 12 of 197 cases failed in their set-up.
That state is exactly O911's, so no rule can accept one and refuse the other. `--init --new-site` is the operator's word that tells them apart. It holds until the station restarts.
