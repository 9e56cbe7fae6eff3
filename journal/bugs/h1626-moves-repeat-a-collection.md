Fixed. **H1626: an input never gets its second try if the session moves during each collection's steps.**

- **Promise.** docs/app-interface.md: the event is tried once more, after any steps that the collection leaves. An app cannot tell that its session has moved.
- **Trigger.** No fault. A collection's steps last longer than a stay.
- **Harm.** The app collects again and again, and the input is neither acknowledged nor failed.
- **Cause.** `Collections::made_for` is in no log or base, so `prepare_collection` begins another on each new source. The fix of O1428 brought this in.
- **Runs.** Every run.

Found by the tester of the fixes to apps and effects.

    audit/cases/run moves_repeat_a_collection

## Fix
Every copy knows whether all turns since the last collection were a part of it, and so does a base. A new source gives such a collection to the first waiting event that has had a first try. After any other turn, or a failed one, it collects again.

## Cost
A base that is cut during a collection has one more byte. If the input reaches the new source only after the last step and some other turn, the app collects again.

## Tests
The case, and `crates/membrane/tests/collections.rs`.
