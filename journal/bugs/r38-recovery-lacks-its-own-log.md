Fixed. **R38: a crew was re-formed for ever, and never led.** Nothing was lost.

## How it showed
Found while fixing R19, by simulator seed 79004582. Every disk was full. One more entry was synced between a first attempt to recover and a second.

## Cause
The second attempt kept the first one's gap, although its log went on beyond where that began. So the crew seemed to lack the end of its own log, and the hosts that held it declined to join.

## Fix
A gap is kept only if the recovered log has reached that recovery's term.

## Cost
None.

## Tests
`a_recovery_holds_what_an_earlier_attempt_would_have_cut_off` failed with "it lacks the end of its own log". The seed passed once this alone was changed.

## Attacks
Fresh simulator seeds, plain and harsh.
