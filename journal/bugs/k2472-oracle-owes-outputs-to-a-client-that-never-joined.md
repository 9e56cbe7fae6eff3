Open. **K2472: the simulator reports a close as discarding outputs, when their client first called during a suspension.** It is the one report against safety in 20,000 fresh seeds of `21bd1398`.

## What happens
A restored session expects a client of its original, and holds 35 outputs for it. The session is suspended at 2.15 s. The client first says hello at 2.53, and is refused as `suspended`. An operator closes the session at 2.80, and the client is told `discarded`.

## Cause
Joining takes a turn, so neither a suspended nor a closing session takes a new client. The oracle's `is_too_late_for` knows only of the second, and allows 200 ms. Two readers took it for a gap in the oracle, of K1892's kind. No input of that client was acknowledged, and what it was told is true.

The oracle has not been widened, because there is a question for the product too: the close neither keeps those outputs nor names that client to the operator. It does both only for clients that it has served.

## Test
`statite sim --seed 54000012980` shows it. CI has no test of it.
