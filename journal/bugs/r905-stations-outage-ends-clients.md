Open. **R905: An outage of both stations ends every client for good (`fell_behind`).**

**Promise:** Q29 ("with none ... state is kept, and clients are refused and reopen by themselves"), Q15, Q7 (true reason), Q4.

**Trigger:** one ordinary fault: the site loses power, so both stations are down while the hosts are well. The app sends outputs on a timer. The outage lasts until it has made 32 MiB: 17 s in the script, by arithmetic about 9 minutes at the reference load's 60 kB/s of overlays.

**Harm:** when the stations return, each client is refused for good as `fell_behind` ("left too much output unconfirmed"), and its outputs are dropped. It had confirmed all that it was ever sent. That includes a client at a plain terminal, which stayed connected and never was away. If the hosts are down too for just as long (the control), every client reopens.

**Cause:** a source that no station answers withholds every message (`source/unnoted.rs`), but goes on running timers: `may_run_turns` (crates/protocol/src/source/mod.rs:348) and `is_serving` (source/pipeline.rs:272) do not look at the stations, although pipeline.rs:453 already treats that time as an outage for `client_expiry`. Back-pressure gives a client up after 10 s without a confirmation, and ledger/clients.rs:266 removes it. By reading, not run: timers' effects pile up to the limit of 256 in the same way, and the app then gets -2.

**Runs:** 5 of 5; control 0 of 5. Also 1 of 1 at the reference rate of overlays (60 of 1,000 bytes a second), with an outage of 620 s.

**Fix to try:** run no turns, or at least no timers, while `stations.all_silent()`, as when the source is out of range; and restart clients' 10 s when notes return.

Found by the tester of recovery and stations.

## Test
`audit/cases/run stations_outage_ends_clients`. Line numbers above are those of `193c9407`.
