Fixed. **T280: when a repair's base arrived, a second base of the same session started across the same thin links.** Nothing was lost, but other sessions were late or refused.

## How it showed
Draw 188 had refusals once copies caught up by lines. In its trace, six sessions seeded a second host from the old plane. The two that were followed did so within 0.3 s of the first base's arrival.

## Cause
A member does not report a base until its log has reached it. Meanwhile the source told the sky that nobody was fetching, and also that the crew needed a repair, since the two used different tests.
The sky gave the repair to the next host that lacked a base, and a repair waits for no nearer donor. Lines probably made that moment longer, since they fill the links that the log needs.

## Fix
Both use one test, `needs_base_sent` in `source/follower_tracker.rs`.

## Tests
`audit/cases/run drawn_skies_strand_sessions:crowded_out_by_repairs` demands that no state crosses twice. That demand failed on the trace described above. The case may no longer fail without this fix alone.
