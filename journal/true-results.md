# One true result for each call and job

## The problem

Under random faults 22,400 calls and 33,400 jobs were right. Aimed tests then found an order filed twice, a lost state that came back, and a 202 for a rejected effect.
The ledger, the membrane, the workers and the queue each held a part of what was open, and they disagreed after an upgrade or a second move.

## Calls

| Option | |
|---|---|
| Have the membrane lower its own count, and skip a result that it has seen | A second copy of the ledger's rules. A skipped turn would also replay differently in stored entries |
| Apply each turn to the ledger as it runs | The ledger changes by whole entries, and notes come after turns |
| **Look ahead on a copy of the calls** | Chosen. It runs the ledger's own `Calls::step`, and only while recording, so it needs no new format |

Two facts are known only to the membrane, at an upgrade: which result it passes on, and which calls the old version's export made. Each is now a note.
The maker's name is in the note, since a later host need not have the old bundle.

## Jobs

A flag "this run lost its state" was the first plan. It repairs the warm-up, but not this: host A runs jobs 7 and 8 on the full state, host B logs a 7 that lost it, and host C is given A's 8.
So each result names the job at which its state was restarted, and the source compares that with the result before. A result that does not follow is dropped and run again.
The worker's older rules for restarts (`Restart`) stay while version 6 is spoken. They can probably go with it.

## Order against deadlines

The SDK promises one service's results in order. A queued call's deadline is more useful if it is reported at once. Both cannot hold.
An app that relied on the order gave a result to the wrong order, and one that hears late only waits, so the order won. An app that needs a prompt timeout gives every call to that service one.

## Results against inputs

As one more party in the clients' round robin, results would get a hundredth of the turns among a hundred busy clients. In bursts of four, results of 5 ms would leave 50 inputs a second, too few for one headset. They alternate with inputs. These figures are reasoned, and not measured.

## Answers

For O2760, every member could keep what former sources report. A member that has just joined would still know nothing, so an elected source waits 2 s for reports.
Doubting a 202 for 5 minutes after each lost source was rejected: a service that always answers 202 would stop for that long at every failover.

For O924 the setting is in the cluster file and not in the manifest, since the operator knows the gateways and can change the file while a session runs. An effect's service has no name, so it is matched by its address.

## Left alone

A former source that is cut off for over 2 s with its request open counts as lost, and a 202 is then believed. A job that failed on one host and succeeded on another may be continued there without a flag.
