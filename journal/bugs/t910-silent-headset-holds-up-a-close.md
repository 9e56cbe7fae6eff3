Fixed. **T910: one silent headset made a default `session close` exit with 1.** Nothing was lost.

Found by the tester who checked clients' records under faults, in 3 runs of 3, beside a control whose headset hangs up.

## How it showed
A headset that was owed an output stopped reading, and its TCP connection stayed open, as when it leaves radio cover. The close waited over 10 s, where 2 s are promised, so `close --save && restore` stopped halfway.

## Cause
The terminal's hellos said that it was still passing outputs on, until it hung up after 10 s. Each one restarted the source's 2 s.

## Fix
They stop saying so once the headset has sent no byte for 2 s, and say it again if it returns. The terminal's client does not take `closed` until the outputs have arrived, so the closed session still keeps them for a headset that returns.

## Cost
A close also goes on without a headset whose link is so slow that it answers no ping for 2 s. The terminal still passes it the outputs that it has.

## Test
`audit/cases/run silent_headset_holds_up_a_close`.
