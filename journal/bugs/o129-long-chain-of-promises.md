Fixed. **O129: a long chain of promises ran a JavaScript app out of time, and suspended its session, if any input's handler was waiting.**

## How it showed
Found by a tester of the clients, with no fault. 24,000 jobs had queued up as `tail = tail.then(job)`. With no handler waiting, 20,000 took 18 ms.

## Cause
Before each job, the runtime searches for a handler that waits for it. Each search went through the rest of the chain.

## Fix
A turn's searches may pass 2,097,152 promises in all, and after that 32 each. A handler at the chain's end is found by the first search.

Remembering a search's result was rejected, since any job can add to what waits for a promise.

## Cost
In a turn that has used that up, as a chain of about 2,000 links does, a handler that is over 32 promises from all of its later jobs is not noticed. By reading, those jobs then count as work that no handler awaits, and [after a failure](../../docs/javascript.md) not as its progress. The app must be built again.

## Tests
`wasm_toolchain_a_long_chain_of_promises_fits_in_a_turn_while_a_handler_waits` has 100,000 links, and ran for over 20 s without the fix. The tester's case on real hosts passed with it.

## Attacks
None beyond those.
