# TLS at stations

A headset's token crosses its WebSocket, so every real site needed nginx beside each station. That is one more process on the path of every input, and it hid headsets' addresses from the limit on waiting connections.
Stations, terminals and the API now share one TLS server in `crates/http`, on rustls. [terminal-protocol.md](../docs/terminal-protocol.md#security) has the flags. The options were compared by reading, and nothing was timed.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| The stream | 50 lines around `ServerConnection` | rustls's `StreamOwned` | That writes what is pending before it reads. A headset that is megabytes behind must still be heard, since its confirmations end the congestion |
| Where bytes are counted | Below the encryption | Above it | A record can take seconds on a slow link, and the headset would seem silent meanwhile. A read that comes up short above it does not show that the socket is empty. Empty records would pass the allowance |
| The handshake | On the connection's own thread, inside the 5 s for its request | In the event loop | A signature never delays another headset's tick, and the limit on waiting connections covers it |
| When to reload | On SIGHUP | Watching the files | The two files are written one after the other, and only their writer knows when both are whole. Credentials are renewed the same way |
| An expired certificate at the start | A warning | A refusal | A station that is down also stops its site's recoveries and closes |
| An expired renewal | Refused | A warning | The earlier one may still be good |
| TLS 1.2 | Kept | Only 1.3 | Older .NET runtimes, such as Mono, have nothing later |

The PEM parser passes over text that it does not know. So a chain that was cut inside its second `BEGIN` line would have loaded as a lone certificate, which headsets cannot verify. The last marker in a file must therefore be a whole `END` line. The first rule asked that of its last line, and so refused a comment there. It refused a byte-order mark too.
A chain that is cut exactly between two certificates cannot be told from a short one.

Over TLS, a browser has checked the name in `Host`, so the terminal's own page needs no `--allow-origin`.

## Left alone

- No metric or alert shows when the certificate expires.
- The lab's headsets do not use TLS, so its cost for each input is in no result.
- The metrics and the console are still served without it.
