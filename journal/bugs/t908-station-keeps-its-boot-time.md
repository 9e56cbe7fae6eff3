Fixed. **T908: A station whose clock is set just after its start holds up recoveries in a large sky.**

- **Promise broken.** Promise 17: a session reopens within 5 s of its crew and stations being up. `changing-a-cluster.md:160-162` describes the slow search for terminals, but not that recoveries wait for it, nor that it goes on once the clock is right.
- **Cause.** The wall clock is read once (`crates/cluster/src/cluster.rs:47,113-127`), and is corrected only by a host's time. The station dials the wrong satellites, and one random one every 0.5 s (`crates/client/src/updates.rs:67-84`). The example unit's `After=time-sync.target` does not by itself wait for the clock (read, not run).
- **Repeated.** 3 of 3 still waited after 20 s, with 1,600 hosts listed. A fourth run, left to finish, took 92 s. The control passed 3 of 3, in 1.2 s where it was timed. The search is random, so the case should pass by luck about once in 14 runs. Its set-up takes over a minute.
- **Right result.** While it has no host's time, a station reads its own clock again. The session reopens within 5 s.

Found by a check against outside specifications and public reports.

## Fix
Until it has heard the time on which clocks agree, a station or terminal reads its own clock again whenever it looks at the sky.

## Cost
A clock that jumps to a wrong time before any host has been reached is followed too, as if the process had started then.

## Test
`audit/cases/run station_keeps_its_boot_time`. Line numbers above are those of `193c9407`.
