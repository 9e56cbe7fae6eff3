*This is about commit `b38d524f`, which [was never released](README.md).*

# An HTTP API, and a credential for it

A backend has to create sessions and hand out tokens all day. It could only do that with the command line, an operator's credential and `cluster.key`, which also admits hosts and signs configurations.
docs/api.md describes the result. The options below were compared by reasoning, and only the chosen ones were built.

## Tokens without the cluster's key

| Option | For | Against |
|---|---|---|
| The server holds the cluster's key, and limits its callers | No change elsewhere | Whoever takes the server has the cluster |
| Hosts or stations sign tokens on request | The server has no signing key | 1,600 hosts or 80 stations would each have one |
| The configuration lists the keys that may sign tokens | Tokens would outlast a change of the cluster's key | A new set to merge between rival versions. A thief of the old key could add to it. A host with an old disk refuses good tokens |
| **An intermediate authority with name constraints** | TLS checks it already, at every host, station and terminal. Nothing has to spread | A second certificate in each token, and a second signature to check |

One key is both the intermediate's and the server's own, so there is one file, which `keys renew` and `revoke credential` handle as any other. `Certificate` holds the chain as one value, with the earlier expiry and both fingerprints.
So the three places that admit a token (handshake, renewal, and proof on a station's connection) needed no change. A proof must fit in one packet, and a test checks that with the longest names.

- **Chains of three are refused.** TLS does not say which intermediate it used. A caller could show a decoy where the revocation is looked for, and the revoked one after it.
- **The first version revoked the credential and not its tokens.** The fingerprint was parsed and never compared. Two tests caught it.
- **Revoking ends every token that the credential issued.** Sparing the old ones would need a date of issue, which a thief can choose.

Hosts take a list of calls from the API, and refuse any other, also one that is added later. `PutBundle` is not on it, since an app can call services with the cluster's secrets. So founders fetch the app from each other.
A list was not enough for stations. A create that fails must withdraw its name, which is a close, and the same request for a running session would stop its recoveries. Only the station knows which it is.

## Repeating a create

A session's id is a hash that covers its founders, so the caller cannot choose it.

| Option | Fails when |
|---|---|
| The server remembers keys | It restarts, or there are two |
| `PUT` by name, which succeeds if that session has the same app and arguments | The repeat comes after the close and silently makes a second session; or after an upgrade; or while the crew is silent |
| Names are never used again | `turbine-7` is wanted again tomorrow |
| **Stations keep a digest of the request with the name** | Both stations lose their disks |

It costs 18 bytes in a record that is written anyway. Attempts that race meet at the site's first station, as rivals for a name always did.

- The first version told a withdrawn attempt from a real one by its lack of a mark. But an attempt that is founded after it was withdrawn does get a mark, and a repeat could then have returned that closed session. Withdrawal is now a fact of its own.
- An attempt can look, stall while another creates the session and the backend closes it, and then claim the free name. So the claim also looks for the request.
- The key is required. If it were optional, the default would be the unsafe case.
- Closes and tokens take ids only, because a late repeat by name could reach a newer session.

## The description

It is generated from the table that dispatches requests, and from the types that are parsed and sent, so it cannot drift. The cases use openapi-python-client, which raises on any status that the description lacks.
It installs in seconds and runs in the cases' own language. OpenAPI Generator would have needed Java.

[many-sessions.md](../many-sessions.md) has the times.

## Left alone

- The server speaks no TLS, like the terminal. It has no metrics, and logs one line for each authenticated request.
- The credential covers every site and session. Name constraints could limit it to a site only if tokens' names were ordered differently, and tokens have been stored.
- It can create sessions until hosts are full, and of any app that some host still has.
- The commands still download a deployed app and upload it to the founders. That also works where no host that has it can reach them, as on a written sky with long gaps.
- A session that is founded after its name was withdrawn never runs, and stays on its hosts until an operator closes it by force.
- A withdrawal can meet a first mark within milliseconds, after a stall of over 5 s. The session is then closed although its creator was told of it. It keeps its data, and a repeat makes a new one.
