Fixed. **O15: an honest headset was refused for good as `out_of_step`** after its link faded behind a backlog of outputs.

## How it showed
Found by the independent review of `171906a`.

A headset sent 4,000 inputs a second over a link whose way down lagged by 0.8 s, and then faded. The app sent it 5 MB meanwhile. It came back, followed the protocol, and was refused.

## Cause
A connection that resumes repeats its unacknowledged inputs, and each is compared with a hash. The ledger dropped hashes when the client confirmed a later output, since an output normally
follows its input's acknowledgement. A new connection gets old outputs *before* it has repeated their inputs. With over 4 MiB unconfirmed it must even confirm them first. That dropped the hashes, and a
repeat with no hash counted as one with other bytes.

## Fix
A claim of the token forgets which output would have released hashes (`Account::claim`). The next is chosen at the new holder's first new input, when all of its repeats have been compared.

The same refusal had a second way in. The window of 8 MiB holds more small inputs than the 65,536 for which hashes are kept, so a link that faded during a large backlog left repeats
that could not be compared. The JavaScript client now keeps at most that many unacknowledged, and the protocol's page makes it a rule for sending.

## Cost
Hashes live until the second confirmation after a reconnection, within their old bound. A JavaScript client has at most 65,536 inputs under way, which is 16 s of the reference load.

## Tests
- The story `outputs_that_are_confirmed_before_their_inputs_are_repeated_leave_those_to_be_compared`. Without the fix: `Some(OutOfStep { outputs: Seq(2001) })`.
- `headset/test/client.test.js`, "no more inputs await acknowledgement than the session could compare…", which fails without the limit.
- The first case, `honest_client_out_of_step`, run again: refused after 0 of 6 fades.

## Attacks
The first case was run again, and the bug did not show. A claim, a handover and a confirmation in each order were only followed through the code. A headset that breaks the new limit of 65,536 inputs can still be refused.
