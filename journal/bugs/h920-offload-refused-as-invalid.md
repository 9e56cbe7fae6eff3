Fixed. **H920: No base is sent where segmentation offload fails with EINVAL.**

- **Promise broken.** A session moves between healthy hosts. Live traffic works there, since quinn-udp falls back on EIO and on EINVAL.
- **Cause.** `crates/net/src/socket.rs:97`: `send_marked` gives offload up only on EIO. Every batch is dropped, and is logged only at debug level.
- **Repeated.** 3 of 3: a session of 16 MiB had not moved after 30 s. The error comes from a preloaded library, and no real driver was tried. The control has EIO, and passed 3 of 3.

**Fix.** A batch that is refused with EIO or EINVAL is sent again as single packets. Offload is given up only if those are taken, so packets that are merely too large do not turn it off. It costs nothing where offload works.

Found by a check against outside specifications and public reports.

## Test
`audit/cases/run offload_refused_as_invalid`. Line numbers above are those of `193c9407`.
