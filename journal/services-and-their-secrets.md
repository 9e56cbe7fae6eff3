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

## Left alone
- An app that sets out to learn the secret, with a service that transforms or slices what it echoes, can. The list of apps is the defence against that.
- There is no OAuth exchange, request signing or client certificate. A program beside the host can refresh the file.
- No command distributes secrets.
- If two operators sign the same version at once, the loser's change to services is dropped, like any that is not to the layout or a revocation.
