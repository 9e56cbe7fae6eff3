Fixed. **H903: SIGHUP during the start kills a host or a station.**

- **Promise broken.** SIGHUP reloads the cluster file. The example units send it for `systemctl reload`.
- **Cause.** The handler is installed after the start: `crates/host/src/host.rs:233`, `crates/cli/src/commands/station.rs:39-41` and `terminal.rs:86`. The units are `Type=simple` with `Restart=on-failure`. systemd counts a death by SIGHUP as clean, so the process would stay down (read, not run).
- **Repeated.** 3 of 3 for each program, with a slow sync holding the start open. The control passed 3 of 3.

**Fix.** Hosts, stations and terminals catch SIGHUP before they read the cluster file or any data, and reload once they have started. SIGTERM still ends a host that is starting at once, since it has nothing to hand over. It costs nothing.

Found by a check against outside specifications and public reports.

## Test
`audit/cases/run reload_during_a_start`. Line numbers above are those of `193c9407`.
