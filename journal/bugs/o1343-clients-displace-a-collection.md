Fixed. **O1343: an input failed for lack of memory, because another client's input took its garbage collection.**

Noticed by a tester who read the fixes, and then reproduced with an app that exports `statite_collect`, as JavaScript apps do. With three clients, inputs failed and the session was suspended. With one, none did.

## Cause
Only the latest attempt had a collection before its second try. Clients take turns, so another's input often failed in between, or ran after the collection and filled the memory again.

## Fix
Every repeated attempt has its own collection, in the turn just before it and in the same entry (`machine.rs`).

## Cost
One collection for each such input. A batch may run one turn past its time.

## Test
`audit/cases/run O1343`.
