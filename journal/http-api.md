# An HTTP API, and a credential for it

A backend has to create sessions and hand out tokens all day. It could only do that with the command line, an operator's credential and `cluster.key`, which also admits hosts and signs configurations.
[docs/api.md](../docs/api.md) describes the result. It was first built at `b38d524f`, and then again under the later rules for names and closes. The options below were compared by reasoning, and only the chosen ones were built.

## Tokens without the cluster's key

| Option | For | Against |
|---|---|---|
| The server holds the cluster's key, and limits its callers | No change elsewhere | Whoever takes the server has the cluster |
| Hosts or stations sign tokens on request | The server has no signing key | 1,600 hosts or 80 stations would each have one |
| The configuration lists the keys that may sign tokens | Tokens would outlast a change of the cluster's key | A new set to merge between rival versions. A thief of the old key could add to it. A host with an old disk refuses good tokens |
| **An intermediate authority with name constraints** | TLS checks it already, at every host, station and terminal. Nothing has to spread | A second certificate in each token, and a second signature to check |

One key is both the intermediate's and the server's own, so there is one file, which `keys renew` and `revoke credential` handle as any other. `Certificate` holds the chain as one value, with the earlier expiry and both fingerprints.
So the three places that admit a token (handshake, renewal, and proof on a station's connection) needed no change. A proof must fit in one packet, and a test checks that with the longest names.

- **Only the certificate in one fixed place is used as an intermediate, and it must be needed.** TLS does not say which it used. A caller could otherwise show a decoy where the revocation is looked for.
- **Its tokens share a fingerprint with the command's,** for one client. Otherwise, once any token of a client had been revoked, every later one from the API would have counted as older than that.
- **The first version revoked the credential and not its tokens.** The fingerprint was parsed and never compared. Two tests caught it.
- **Revoking ends every token that the credential issued.** Sparing the old ones would need a date of issue, which a thief can choose.

## What hosts and stations allow it

Hosts take a list of calls from the API, and refuse any other, also one that is added later.

A list is not enough for stations. A create that fails must withdraw its name, which is a close, and the same request for a running session would stop its recoveries. Only the station knows which it is.
`b38d524f` had two holes here, which were found by reading:

| Then | Now |
|---|---|
| A station took the lack of a mark as proof that a session had never run, also on an emptied disk (as O909) | It must have copied the other station, and have lost no records, or else have that session's whole record |
| It dropped what was not allowed, and answered as usual. So a close counted as recorded (as O1228) | It answers with a refusal, which counts as silence |
| `DELETE` answered 200 if one station showed the close | It always runs the command's `close`, and answers 200 only if that succeeds |

So the API can confirm a close that the source has recorded, and never record one. A station that missed it learns it from the other when it starts.

**A wrong guess:** that the API need not copy facts from one station to the other, as commands do when they read. A create that was killed between the two stations then kept its name for ever, since only that copy proves that it was never founded. The case found it at its first run. The API now copies the facts of sessions that have never run.

## Apps by name

An app can call services with the cluster's secrets, so the API must not run code of its own choice.

| Option | Against |
|---|---|
| Any hash that some host has, and hosts fetch it from each other (`b38d524f`) | Two more calls and a thread on each host. The backend must be told each hash. An app that is unused for a day is deleted |
| Hosts remember the last `deploy` of each name | A new stored record with no quorum. Deploying a version to try it would change every new session |
| **`apps` in the signed configuration** | An edit and an `apply` after each deploy |

The configuration already has a majority, gossip and a signature. Hosts refuse to found any other app for the API, so it can upload and download as the command does, through the same code.

## Revoking a headset, and who is connected

`cluster revoke client` needs the cluster's key. But it also bars the client in the session's log, and that alone cuts it off, and holds across handovers and restarts. So the API sends only that request, and answers once a station has noted it.
Against the command it loses two things: it needs a source, and a recovery with an accepted loss can lose it. Connected clients come from the source's committed log, which covers every station without asking any.

## Repeating a create

A session's id is a hash that covers its founders, so the caller cannot choose it.

| Option | Fails when |
|---|---|
| The server remembers keys | It restarts, or there are two |
| `PUT` by name, which succeeds if that session has the same app and arguments | The repeat comes after the close and silently makes a second session; or after an upgrade; or while the crew is silent |
| Names are never used again | `turbine-7` is wanted again tomorrow |
| **Stations keep a digest of the request with the name** | Both stations lose their disks |

It costs 17 bytes at the end of a record that is written anyway, so stations' files went to version 4. Attempts that race meet at the site's first station, as rivals for a name always did.

- A repeat must not return an attempt that was withdrawn. `b38d524f` stored that as a fact of its own. Now an abandoned attempt is refused its first note before it is closed, so "has never run" says the same.
- An attempt can look, stall while another creates the session and the backend closes it, and then claim the free name. So the claim also looks for the request.
- The key is required. If it were optional, the default would be the unsafe case.
- Closes and tokens take ids only, because a late repeat by name could reach a newer session.

## The description

It is generated from the table that dispatches requests, and from the types that are parsed and sent, so it cannot drift. The cases use openapi-python-client, which raises on any status that the description lacks.
It installs in seconds and runs in the cases' own language. OpenAPI Generator would have needed Java.

## Left alone

- The server has no metrics, and logs one line for each authenticated request.
- The credential covers every site and session. Name constraints could limit it to a site only if tokens' names were ordered differently, and tokens have been stored.
- It can create sessions until hosts are full, and store parts of assets until their disks are.
- If both stations come back on old disks, they cannot tell. A thief of the credential could then withdraw the name of a session that is newer than those disks, while its crew is out of reach. Its data is kept.
- A save with `--unrecorded` may be known only to a file on the operator's machine. A close from any other machine misses that, as does the API's.
- A stopped session that must be given another session's rejections before it closes needs an operator. The API answers 503.
- The rule for stations has tests, and is not in the model. It only refuses some of what an operator may do.
