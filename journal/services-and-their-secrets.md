# Services and their secrets

## The problem
An app could send no header, so it could log in to no real backend. Had it been able to, the token would have been in its memory, and so in every log, base and save.

## Where the secret lives
| Option | Verdict |
|---|---|
| A placeholder such as `${token}`, which the host expands | The app chooses where the secret goes, and any text from a client that reaches a header can ask for it |
| In the cluster file | Every terminal has that file |
| Encrypted in the cluster file | It needs a key that all hosts share, or a copy for each of 1,600. Old versions are passed on, so no secret could be taken back |
| Address and secret together, in a file on each host | The simplest. But hosts could disagree about an address, and no command could refuse an app in advance |
| **The entry in the signed cluster file, and the secret in a file on each host** | Chosen. The others were reasoned about, not built. A secret travels as a host's own credential does |

## A host that cannot call
With a missing file, or an app that is not listed, the host writes no byte. So the call waits and is reported, and a secret that arrives late loses no work order.
`b38d524f` repeated a call after a 401 too. That cannot be done [at most once](calls-at-most-once.md), since a status does not prove that nothing was stored. The app now gets it.

## Echoes
Debugging endpoints and error pages repeat a request's headers. The host masks the whole secret in its common spellings, with one regular expression, and keeps the length so that JSON stays valid.
It reads a little past the point where it cuts a body, and drops the end of one that broke off, so that half a secret is not passed on.

Masking any run of 8 or 16 of its characters would catch shortened echoes too. But all tokens of one issuer begin alike, and so do all JSON Web Tokens, so it would silently spoil true answers.

## One request, once
| Option | Verdict |
|---|---|
| Keep connections, and look whether the server has closed one before writing | The server can close it while the first bytes are on their way. Every idle timeout would then be a chance of an unknown outcome |
| Keep them, and repeat when a kept one fails before any answer, as browsers do | That is a second request, which a server that crashed after storing the first would store too |
| **A new client and connection for each request** | Chosen. It costs one round trip, or two with TLS 1.3, and loading the trusted certificates. That was not measured. It also leaves the HTTP library nothing to repeat |

A request counts as written from the moment that its first byte is handed to the socket, whether or not that write succeeds. The TLS handshake does not count.
A server that refuses a long body answers and hangs up, which the client would see only as a failed write. So failed writes are dropped beneath TLS, and the answer is read.
Secrets are read on a thread of their own, with a limit of 2 s, because a request that waits for a hung disk would hold up every later source, as in H1593.

## The app's side
- **A call's number is on the tape.** The limits count calls that only the ledger knows to be open, so a copy could not work them out. The state holds only the set of calls that await a result, which `hold_inputs` needs.
- **An unknown call must be hard to forget,** since it holds up its service. In Rust the handler has to return whether later calls go ahead, and a module that calls but has no handler is rejected. Giving up automatically was rejected: a cancellation could then overtake its order.
- **The operator's headers win,** also over `X_Api_Key` for `X-Api-Key`, which many servers cannot tell apart.

## Left alone
- An app that sets out to learn the secret, with a service that transforms or slices what it echoes, can. The list of apps is the defence against that.
- There is no OAuth exchange, request signing or client certificate. A program beside the host can refresh the file.
- No command distributes secrets.
- If two operators sign the same version at once, the loser's change to services is dropped, like any that is not to the layout or a revocation.
