Fixed. **T1951: a client that reached a closing session during an outage could be told nothing for over 2 s.** Nothing was lost.

## How it showed
The simulator found it, in seed 5000000149 of the first sweep with jobs, which play no part in it. A process began as the operator asked for a close. The source was then lost, and two voters' disks were slow.
After 1.6 s the next source sent it two small outputs, and could not yet say that the close was final.

## Cause
A closing session says that it is congested, so that clients stop repeating inputs that will never run. A client took congestion with an output to mean that the source was waiting for it to take a burst, and began its 1.8 s again.

## Fix
That excuse now needs more outputs to be waiting after this message. A client that holds up the source by not confirming is excused as before.

## Left alone
A closing session with a long stream of outputs still puts the refusal off until they have come. The client is being sent what it is owed meanwhile.

## Test
`congestion_excuses_no_silence_with_the_last_output`. Two stories failed to show it, since their closes became final within milliseconds, and the client was told that instead.
