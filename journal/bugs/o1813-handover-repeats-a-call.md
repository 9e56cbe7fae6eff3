Fixed. **O1813: a planned handover threw the old source's answer away, and posted the effect again.**

Found by a tester who filed orders at a server that ignores `Idempotency-Key`. With no fault it stored one twice.

## Cause
Only the source of a request's own term could log its answer. The same went for an answer that had come and was waiting for its turn, so a suspended session called all its effects again at every move.

## Fix
A host keeps each answer until it is committed, and the source [fetches it](../answers-across-handovers.md).

The manifest's `service` is still called again after 5 s of silence and after a fault, as its page says. So a server that ignores keys can still store a slow order twice.

## Tests
`audit/cases/run O1813`, the stories in `answers.rs`, and the simulator's demand that a run with no fault calls no effect twice.
`a_former_source_is_not_released_until_its_request_has_ended` demanded the repeat. It now demands that there is none, and that every effect is answered.
