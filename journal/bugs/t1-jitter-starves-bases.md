Open. **T1: a few milliseconds of jitter starve bases.** With 5 ms of jitter on the links, sessions miss their window and are refused at a load of
0.4, with no packet dropped.

## How it showed
Found by the independent review of `171906a`.

Six small sessions cross one link, or three parallel ones, that they need for under half of the time. With 0.3 ms of jitter nobody is refused. With 5
ms most are. This is the likeliest cause of the plane pass's 321 refusals.

## Cause
The throttle in `crates/transfer/src/throttle.rs` takes jitter for a queue. A donor that is behind discounts it only below 15% of the link, and so
stays there. A relay may back off in every round of probes, but grows only in a round in which a piece left, and so stays at its floor.

## Fix
None has been made. A trial with a wider tolerance, growth in every round and a cap on the discount removed the refusals in one run of each case. The
wider tolerance alone made [T2](t2-donors-flood-a-link.md) worse in two dry runs of four, so the two must be fixed together. The plane pass can run
with no refusal even now, so only runs with jitter would prove a fix.

## Cost
None.

## Tests
`audit/cases/run jitter_starves_a_donor jitter_starves_relays`, both expected to fail. At `171906a` each refused 5 of 6 sessions, with the busiest
link at most 36% and 42% full.

## Attacks
None yet.
