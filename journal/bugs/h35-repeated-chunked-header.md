Fixed. **H35: an answer that said twice that it was chunked was never taken.** The effect was called again for ever, and no later one was sent.

## How it showed
Found by reading. Some proxies add `Transfer-Encoding: chunked` to an answer that has it already.

## Cause
The HTTP client rejects such an answer, and a call that fails is repeated.

## Fix
A second `chunked` is dropped before the client sees it, whether it has a line of its own or not. No body may be chunked twice.

## Cost
If one is all the same, the app is given the inner chunks as they are.

## Tests
`an_answer_is_taken_if_a_proxy_has_repeated_that_it_is_chunked` failed with "unsupported response transfer-encoding" without the fix.

## Attacks
A tester's answers said `chunked` 2, 3 and 200 times, on one line, in capitals, beside a length or `identity`, and after an interim answer. Each was taken at the first call, as was the next.
