# Idle connections, and other sites' pages

The terminal, the console and hosts' metrics share one small HTTP server, which makes room for a new connection by closing an earlier one that has not proved who it is.
The terminal upgrades a browser's connection only for its own page or a listed origin.

## The problem

Each of the three could be stopped by someone with no credential. Here one ordinary request follows a crowd of silent connections, on a busy machine. The second figure is from a debug build.

| | Silent connections | Before | After |
|---|---|---|---|
| Terminal | 1,000 | 503 | 200, in 210 ms |
| A host's `/health` | 100 | No answer in 8 s | 200, in 6 ms |

The terminal turned away whoever came after the 256th. A host took requests in turn, and gave each a second. The console's library read a request's unread body on the
one thread that answers, with no time limit.

## The options

- **Shorter time limits, or a higher limit on connections,** only change how fast an attacker must reconnect.
- **A limit for each address** locks out everybody behind a TLS proxy together.
- **Closing an earlier connection** always lets the newcomer in. The one closed is the oldest of the address that has most. So a flood from elsewhere cannot touch a headset,
  and one through the same proxy must open 256 connections during the headset's two round trips. That is still possible, and a proxy should limit rates itself.

The terminal used to learn from a host whether a token was good, so during an outage a forgery could stay for ever. It now checks the signature and the key itself,
with the certificate in the cluster file.

The first version made tests slow by two seconds for each crowd of 300. A burst overflowed the kernel's queue of 128, and TCP tries again only after a second. The queue is now 4,096.

## Which library

The server first had HTTP of its own around `httparse`, and the lab's sink had another. All four now use the server half of `ureq-proto`, which hosts already depended on for calling services. It does no I/O, so the sockets stay here, and with them
the choice of which to close. `tiny_http` owns its sockets, and was the library that stalled the console. `hyper` was not tried, since nothing else needs an asynchronous runtime. The tests keep `tiny_http` as an independent outside service.

The library's accessor fails on a header that is not ASCII. Taking that for a missing header would have let such an `Origin` pass as a program's, so it counts as a stranger's.

## Origin

The usual check is that `Origin` matches `Host`. DNS rebinding defeats it: a stranger's name comes to point at the terminal, and both headers hold that name. So a match counts
only for an IP address or `localhost`, and every name must be listed with `--allow-origin`. A page gets nothing without a token in any case. The check keeps it from using
a visitor's browser to reach a terminal on a private network with a token that has leaked.
