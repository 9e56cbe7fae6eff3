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

## Origin

The usual check is that `Origin` matches `Host`. DNS rebinding defeats it: a stranger's name comes to point at the terminal, and both headers hold that name. So a match counts
only for an IP address or `localhost`, and every name must be listed with `--allow-origin`. A page gets nothing without a token in any case. The check keeps it from using
a visitor's browser to reach a terminal on a private network with a token that has leaked.
