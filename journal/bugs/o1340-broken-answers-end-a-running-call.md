Fixed. **O1340: answers that kept breaking off ended a call whose work still ran.**

Noticed by a tester who read the rule for a call's answer, and then reproduced. The app got 409, 400 or 502 for an order that succeeded 3 s later, and the next order overtook it.

## Cause
The fourth broken answer was judged as a whole one. A conflict that had lost its words "in progress" then seemed to have stopped saying so.
And a 200 counted as the end of the work, although a service that streams sends it at the start.

## Fix
A conflict whose body breaks off is taken to say that the key is running. So is a success in chunks whose connection ends before the last. Neither counts towards the four.
A success with a length is still cut the fourth time, since its service had the whole body before it sent any.

## Cost
If such an answer never comes whole, the app gets it after 5 minutes, and not within a second.

## Tests
`audit/cases/run O1340`, and the seeded `the_app_gets_each_real_answer_although_conflicts_break_off`.
