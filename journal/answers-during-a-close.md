# Answers during a close

## The problem
A close delivered a session's effects, and threw their answers away ([O1812](bugs/o1812-close-hides-a-failed-order.md)). The last order of a shift is just the one that is open at a close.

## Options
| Option | Verdict |
|---|---|
| Only report and keep the answers | An operator must then act at every close that meets a call, and the technician is still not told |
| Run answers after the note that the session is closing | That note's commit is what lets the next one say that the log has every turn, and a recovery relies on that. Saves, and the rule for unfinished inputs, rely on it too |
| Have the source put the close off, with nothing logged | A handover or a kill would forget the close once the command had stopped waiting |
| **Log a stage before it** | Chosen, and the only one built. To all the rules of recovery the session is still open. It is skipped if no effect is unanswered, so most closes are as they were |

## When it ends
Waiting for every answer never ends for an app that polls, and leaves clients untold for as long as a service is down. A fixed time cuts a slow call off, which is the likeliest one to be open.
So there are two rules. For 5 s the app gets whatever comes, and those begin again at each answer to an effect from before the close, so that a follow-up call has its time. Beyond them only those earlier effects count, and only while a request is open.
The time is logged uptime, so moves do not restart it and an outage of the hosts does not use it up. 5 s lets a polling app close within the command's usual wait of 10 s.

With `--save` the stage is skipped. That close is the first half of a restore, and the restored app gets the answers [from the save](bugs/o1981-restore-repeats-an-answered-call.md).

## What is kept
A rejection that the app never gets makes the session `unsaved`, which already means that a close would delete something, and already has its two ways out. So does a turn that fails in this stage, since the operator could not have known of it.
A missed success is only named. The service has done what was asked, and keeping the session would stop every close that outlasts an outage from ending by itself, which the manual promises.

## Found on the way
- A client whose input was dropped during a call of 25 s reported `unreachable`. Telling it that the input was held, as an app can hold one, cured that, and broke the promise of an answer within 2 s in 4 of 1,600 seeds.
  Such a client is now told after 0.5 s that the session is closing. That is a `suspended`, since every client knows that outputs may follow one.
- In one seed a newcomer's joining failed, and so kept the session. Nobody joins any more once a close has begun.

## Left alone
- Timers do not run, so an app that answers a 500 by setting a timer to try again does not get to. [A last turn](calls-at-most-once.md#a-close) came later.
- Once the session is deleted, nothing names its missed successes. A command whose wait had run out has said that effects were unanswered.
