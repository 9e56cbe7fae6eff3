Fixed. **H901: A host panics and aborts at SIGTERM if a headset has lately gone from a plain terminal to a station.**

**Promises:** Q103 (SIGTERM hands over and exits), Q46 (any terminal of the site will do). The project lists no open crash.

**Trigger.** A headset's plain terminal dies, and the headset goes to a station. Within 20 s (the idle timeout of the dead terminal's connection) a host gets SIGTERM. The random load met this by itself.

**Harm.** The drain finishes, and the live thread then panics ("a handle is forgotten together with its link"). The process dies of SIGABRT, so a supervisor sees a failure; the sample unit has `Restart=on-failure`. I saw no loss of data.

**Cause.** `crates/net/src/endpoint/mod.rs:346`: `Drop for Endpoint` discards each link and leaves `routes` alone. Discarding the station's shared link calls `release` (`shared_clients.rs:185`), which asks `is_connected(Peer::Client)`.
That follows the route to the client's own link, which has just been removed (`table.rs:50`).

**Runs.** 3 of 3, and twice in the random load. The control passed 3 of 3.

**Fix.** An endpoint forgets its routes before it discards its links. It costs nothing.

Found by the tester who checked clients' records under faults.

## Test
`audit/cases/run roaming_client_crashes_a_stopping_host`. Line numbers above are those of `193c9407`.
