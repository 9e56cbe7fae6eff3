Fixed. **H11: page hashes that did not fit a queue were dropped.** The delta sync then waited for ever, and so did every later transfer from its donor.

## How it showed
Found by the independent review of `171906a`.

A host that had been frozen made several delta syncs of 4,000 MiB at once. Each one's hashes take 7.8 MiB, and the queue to a peer holds 8 MiB.

## Cause
A message that could not be queued was dropped, on the grounds that the other end would time out. But both ends went on exchanging heartbeats, and nothing else had a deadline.

## Fix
- Hashes have a lane of their own, and wait until it has room. The donor answers each heartbeat with `NeedsHashes` until they have come, so any that are lost with a connection are sent again.
- Any fetch fails once it is 60 s past both its deadline and its last piece. Its receiver then cancels it, and asks another donor.
- A delta sync ends within a heartbeat of its copy's being discarded.

The other messages between hosts were read for the same mistake. A lost `Ask`, `Refused`, `Cancel` or last piece leaves one end silent, so the other times out, and stripes are sent again.
Invitations, welcomes, directives, probes, releases and fences are repeated, and clients repeat forwarded inputs.

## Cost
The transfers' version is now 3. A base that has waited at its donor for a minute beyond its deadline loses its place there.

## Tests
In `transfer`: `delta_syncs_end_whether_or_not_their_hashes_fit_the_queue` is the first case, and printed "the others neither finished nor failed" without the fix.
`a_fetch_from_a_donor_that_answers_and_never_sends_has_a_deadline` printed "the fetch never ended", and `a_delta_sync_ends_when_its_copy_is_discarded` "it still waits".
The case with real processes, `audit/cases/run H11`, kept its demand in one run, but is a race.
`page_hashes_that_are_lost_with_a_connection_are_sent_again` does not depend on one. With `planted/hashes-sent-once.patch` it prints "the delta sync neither finished nor failed".

## Attacks
The receiver's side was read for waits without an end, and none was found. The case with real processes kept its demand in one more run.
