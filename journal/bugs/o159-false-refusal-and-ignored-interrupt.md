Fixed. **O159: `statite dev` opened with a false "refused", and `up --with-load` ignored SIGINT for 30 s while it set up.**

## Cause
- A session exists as soon as its crew has committed, and serves nobody until the app is compiled and started. After 1.8 s the client library says that no host serves it, and `dev` printed that.
  With `--set 'sky.classes=[{speed=0.02}]'`, `bf8c219` said "refused" at 2.3 s and "reopened" at 9.0 s.
- The 30 s were not reproduced: with `demo.toml` and six sessions of `farm.toml`, `up` ended within 1.1 s. The code showed two ways to get them. The lab asked for signals only once its hosts were up,
  and until then a script's background job ignores SIGINT. Later it looked for a stop only between steps, and one call of an operator can take 30 s. With its hosts frozen, `bf8c219` took 10.5 s to end, and it now takes 2.0 s.

## Fix
- Until the first host serves it, `dev` says "starting" for that one reason. Every other refusal is shown as before.
- `up`, `dev`, `demo` and `run` ask for signals before they start the lab. Before the load has begun, the lab gets 2 s to end by itself. The process then removes its keys and exits.

The tests are in `crates/cli/tests/standing/starting.rs`.

Left alone: other clients are still told `unreachable` during a slow start, since the protocol has no reason for it.
