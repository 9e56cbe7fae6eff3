Fixed. **H904: A station hangs or aborts on its standard output.**

- **Promise broken.** `monitoring.md:50`: the host never waits for its output, and nor does a station or a terminal.
- **Cause.** `println!` at `crates/cli/src/commands/terminal.rs:65`, which `station.rs:45` calls before `terminal.serve()`.
- **Repeated.** 3 of 3 each. With a full pipe the station is shown `up` and serves no headset. With `/dev/full` it aborts. The control passed 3 of 3.
- **Right result.** The line is dropped, and the station serves.

Found by a check against outside specifications and public reports.

## Fix
The line is written by a thread of its own, which ignores errors. A terminal shares that code. It costs nothing.

## Test
`audit/cases/run station_waits_for_its_standard_output`. Line numbers above are those of `193c9407`.
