Fixed. **K9: `an_operator_runs_a_session_from_deploying_to_closing` failed by chance on a busy machine,** because `session show` gave no time for a handover's fence.

## How it showed
Found in a run of the operator's tests under a load of about 100, with `"fence": null` beside a time for every other phase.

## Cause
A source sends its fence, and then notes that it has stepped down. If it loses its core in between, the successor notes its own part first, and a negative span was left out (`admin/src/history.rs`).

## Fix
Such a span counts as zero.

## Cost
So does one between two hosts whose clocks disagree that way.

## Tests
`a_fence_has_a_time_even_if_its_source_was_slow_to_note_it` fails without the fix.

## Attacks
Read by another tester. No existing test was changed. The one that failed can no longer notice a fence whose times are the wrong way round.
