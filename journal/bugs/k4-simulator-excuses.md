Fixed. **K4: the simulator excused more than docs/promises.md lists.** So a sweep that passed said less than that page claims.

## How it showed
Found by the independent review of `171906a`.

By taking the excuses out. At `171906a` a further 500 ms hides seed 785, and silences of 3.7 and 9.5 s pass in seeds 2344 and 2311.

## Cause
- Any refusal was passed for 500 ms after its excuse had ended (`crates/sim/src/terminal/refusals.rs`).
- After a burst, the time for which a client left outputs unconfirmed was taken off any silence (`terminal/mod.rs`), whether or not a source still answered.
- The reasons `unreachable` and `recovering` always counted as true.
- Once two disks were damaged, nothing checked that what was left could still be rebuilt (`world/retention.rs`).

## Fix
- A refusal is passed only while its excuse lasts. The 500 ms remain for `too_many_clients` alone, and docs/promises.md lists them: a session cannot tell a client
  that has just vanished from one whose hello is late.
- No time is taken off a silence. During a burst, a message that tells a client to take or confirm its outputs counts as an answer, and docs/promises.md says so too.
  Refusing such a client with no fault would break promise 11.
- Promise 10 has a check of its own, which nothing excuses, not even a burst (`terminal/losses.rs`).
- `unreachable` is false if a fresh input has just been served. `recovering` is false unless the crew has lately lacked a majority or a confirmation, or a fault on
  packets hides from a restarted host that it does not.
- After each damage to a disk, the simulator notes how far the disks can still rebuild the session. No acknowledged input up to there may then be lost, unless an
  operator has closed or resumed the session, or it has carried on from an older log.

Two things are still passed, since no host could do better: a release that was right when it was sent, and a former member that keeps what a recovery cut off.

The check asks whether the state and the entries are on some disks, and not whether `session save` can join them. In about one seed in 800, a disputed crew replaces its
bases by ones of its own term, with the same state, while a host outside it has later entries and no base. That is [R41](r41-crew-moves-on-from-the-last-old-base.md).

The seeds that then failed showed [R35](r35-state-deleted-on-unread-bases.md), two gaps in [T4](t4-no-answer-behind-a-backlog.md)'s first fix, and some more of [T5](t5-failing-seeds.md).

## Cost
None in the product.

## Tests
Four tests in `statite-sim` feed a check something that it passed: `a_refusal_is_excused_only_while_its_excuse_lasts`, `a_burst_does_not_excuse_a_silence`,
`a_session_that_never_lost_a_host_is_not_recovering` and `a_deletion_is_caught_after_two_damaged_disks`.

## Attacks
Read, and 2,500 fresh harsh seeds passed. The allowance for an absent client holds only in a session of over 16 clients, and ends with the client's next acknowledgement.
Until then the separate check of promise 10 passes over that client too, in any session, which leaves it to the check on silences.
