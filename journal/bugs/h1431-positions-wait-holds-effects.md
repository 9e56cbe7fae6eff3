Fixed. **H1431: a `Retry-After` to the request for the position holds a recovered session's effects, and `status` is content.**

- **Promise.** docs/outside-service.md: after 10 s without a final answer a call is stuck, and `status` fails.
- **Trigger.** After a power cut, the request for the position gets 429 with `Retry-After`. The session reopens without it. In one more run, a 429 to only the new request with a query did the same.
- **Harm.** Inputs are acknowledged, but no effect is sent for the whole wait, up to an hour. Waiting may be defensible. But `status` exits with 0, and there is no stuck call.
- **Cause,** from reading. `not_before` outlives the abandoned question. The attempt's effect stays 0, which `Replica`'s filter on `stuck_call` hides, and the real effect's call has not begun.
- **Runs.** It failed 3 of 3, and its control passed each time. `662efd6b` fails too.

Found by the tester of effects and apps.

## Fix
That of [H1425](h1425-late-wait-holds-the-next-call.md): a wait holds no effect after its own call. The same mistake held up a host that was elected again after another had got past its call.

## Cost
The service gets one effect sooner than it asked. If it puts that off too, the call shows as stuck.

## Tests
`a_wait_does_not_hold_a_later_effect_than_its_own`, and:

    audit/cases/run positions_wait_holds_effects
