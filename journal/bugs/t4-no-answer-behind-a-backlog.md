Fixed. **T4: behind a backlog, a fault was followed by neither service nor a refusal within 2 s.** This was the first of four exceptions that
docs/promises.md made to promise 10, which has none. The others were service that trails a fault, a congested client, and a process that is restarted.

## How it showed
Found by the independent review of `171906a`.

Every host is frozen for 15 s under a steady load, and the source is killed just after the session has reopened.

## Cause
The client (`crates/protocol/src/client/outage.rs`) could not tell a fault from a long turn, nor a fresh message from one that had been long on its way. So it let
steady progress on old inputs, or an answer from a congested source, end any outage. A new process began its wait afresh.

## Fix
The client now has evidence of a fault, and after one only a new input counts.

- Each `Emit` repeats the clock reading of the latest hello. If none has been answered for 350 ms there has been a fault, and what arrives late postpones nothing.
- The loss of a follower interrupts nothing that a client can see, so the source says when one has been silent for 350 ms.
- If old inputs are still being served when the refusal is due, its reason is the new `Behind`, which a terminal reports as `overloaded`. It lasts until a new input is served.
- A process that takes over is given the time that has passed: `unserved_for` in Rust, and the `Position` in the headset's library. That library also took the
  acknowledgement of any old input for the end of its wait, after it had lost a terminal.

The first version missed two cases, which the simulator found: a second fault during the silence that followed a first, and a follower that was lost less than a second
before its source. So a silence now sets a deadline for each part of it, and the source no longer waits until it replaces the follower.

Not chosen: to refuse whenever the oldest waiting input is 1.8 s old. That refuses every client that offers a few seconds of work at once, with no fault, against promise 11.

## Cost
- Behind a backlog of over 1.5 s, promises 10 and 11 cannot both be kept after a single fault. The client is now refused for a while, as the customer was promised.
- A stall of 350 ms of a member or of the client's link counts as a fault, even if a busy machine caused it.
- Two more fields in `Emit` and one in `Hello`, about 6 bytes each way. A source's datagrams carry 6 bytes less of outputs.
- A fault that neither the client nor the source can notice, such as a freeze of under 350 ms, causes no refusal behind a backlog. It is no loss.
- A process that is not told of its predecessor's wait cannot know of it: if no host answers, it sees the same as one that starts at the instant of the fault.

## Tests
`audit/cases/run no_answer_behind_a_backlog`. At `171906a` the first answer came 8.6 s after the kill. The stories in `outages.rs` have the backlog, the trailing service and
the congested client. `a_process_that_takes_over_during_an_outage_does_not_wait_afresh` and two tests in `headset/test/client.test.js` have the restart. All fail without the fix.

Two tests demanded the first exception. `a_client_whose_backlog_is_being_served_is_not_refused` and `steady_progress_through_a_backlog_is_service` now have a backlog with no
fault, and their earlier cases must be refused.

## Attacks
The simulator checks the promise after every kill of a voter's host, in every seed. `a_fault_that_a_silence_hides_is_answered_too` and
`the_loss_of_a_follower_is_answered_though_the_source_is_lost_soon_after` pin what it found.

A tester gave a real client 8 s of work, and then moved its session, or stopped its source or a follower with SIGTERM. It was not refused. Slow links with long queues showed
[T12](t12-refused-behind-a-long-queue.md). And a page that had been closed with an input waiting was refused as soon as it was opened again, however much later. A wait that began
over 3.6 s ago is no longer taken over, and `a page that is opened again much later is not refused for the time that it was closed` fails without that.

The tester also read the two changed tests. Each still forbids a refusal behind a backlog with no fault. What they allowed after one is now forbidden by others.
