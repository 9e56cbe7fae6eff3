Fixed. **H25: an answer with a folded header was never accepted,** so its effect was called for ever and blocked all later ones.

## How it showed
Found by a tester of the clients and connectors. The service was called 80 times in 8 s. A space before a header's colon, a chunk's size with many leading zeros, a long trailer and `Transfer-Encoding: identity` did the same.

## Cause
The HTTP library rejects those forms. `service/trim.rs`, which drops what nothing reads, passed them on, and took the second line of a folded header for a malformed one.

## Fix
Folded lines are joined first. The few headers that are needed, and the sizes of chunks, are written again in their plain form. Trailers are dropped.

## Cost
None.

## Tests
`folded` in `audit/cases/effects/folded_header_wedges_effects.py`, which failed without the fix. `an_answer_is_taken_in_forms_that_are_old_but_legal` has the other forms.

## Attacks
Someone else had real hosts read 35 forms of answer, each at once and byte by byte, and found [H31](h31-indented-line-cuts-an-answer.md).
An answer that says `Transfer-Encoding: chunked` twice, which is illegal and ambiguous, or that has 200 `Connection` headers, is still not accepted.
