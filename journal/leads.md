# Leads, and unfinished fixes

Testers noticed these while reading the fixes that followed `193c9407`. None has been reproduced unless it says so.

## Leads
- Once, a headset that returned 9 s after a close was told `discarded`.
- Refills and copied pages do not name a station's start, so one that is long delayed acts as an old disk.
- With H905's limit on open requests reached, one stale request blocks its session's later effects for up to five minutes.
- A closed session discards an absent client's outputs while both stations are down. That was seen.
- With power cuts every 2 s, the third host was seen never to trim its log.
- After a bit flip at the source and a power cut, a session was still `loading` 8 s later, with no documented remedy.
- A directory of version 4 with an undecodable record gets its new marks before the host exits, although docs/formats.md says that such an exit changes no file.
- A host that was seeded from a wrong source before the first objection still counts as independent of it.
- `planted/emit-after-fence` and `copy-runs-before-it-owns` no longer apply.
- Seen once: after a power cut between a restore's founding and its first note, the copy stayed `unconfirmed` and repeats were refused. Call `interrupt_and_repeat(True, (0, 1, 2), True)` in O914's case.
- Behind a proxy that answers pings, a stall of over 5 s may still let a close discard outputs (O937).
- A 409 that says "in progress" may pass for a true conflict if it is the fourth answer whose body breaks off. Four broken 200s give 502 while the work may still run.
- A planned move with 64 effects or 4 MiB of outputs waiting may pause for a round trip to the ground (`station_outage.rs`).
- `apply` accepts duplicate addresses. `keys new` overwrites files once `cluster.key` has been moved away. A cell may miss a revocation.
- [The unreleased work](unreleased/README.md) found K370, O450, O453, O532, T280, T300, T421 and T552, whose causes may be in today's code too. None has been run against it.
- On a shared link of 128 kbit/s, only four of six outputs of 64 KiB arrived in 120 s, even with one address. Seen once.
- Upgrading a suspended session twice may export half-imported state. A kept failed timer may fire although an upgrade cancels it.
- Two clients' inputs to a JavaScript app may displace each other's garbage collection, and fail.
- `log_cache_kib = 9223372036854775807` panics hosts in `member/mod.rs`, seen once. `revoke host 99` accepts a host that does not exist.
- In 3 of 25 runs under load, clients were refused with no known cause: twice on crowded cores, and once 11 s after a power cut.
- `/health` does not show a failing save of left-out entries.

## Tests on overloaded cores
With a load average of over 100 on 32 cores, three tests in `fleet`, two in `labs` and `one_station_of_two` failed, and then passed alone. They were not traced.

`js_client_changes_station:the_first_is_killed` once failed on overloaded cores too, just after H909's fix, and that run was not traced.

## Noticed while fixing, by reading
- Stations' clocks do not count the time for which their machine is suspended. Hosts' do (H1130).
- `member/consensus/writes.rs` drops a committed change of crew that Raft rejects. Whether that can be reached is not known.
- `authority retire` does not check that a majority took its last version.
- A single batch of over 128 MiB still ends a host.
- The example units lack `RequiresMountsFor`, `LimitNOFILE`, `StartLimitIntervalSec=0` and `OOMPolicy=continue`.

## Fixes that are in the history, and not in the code
Take each with `git cherry-pick`.

| Commit | For | What it lacks |
|---|---|---|
| `de75e7ca` | O1009 | It changes a stored type. It can use version 5 while that is unreleased, if version 4's bytes still decode the same |
| `0b21afd6` | O1173 | Two tests in `operator/owners.rs` expect such a restored session to serve at once |
