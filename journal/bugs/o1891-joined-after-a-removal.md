Fixed. **O1891: in a restored session, the app can get `joined` for a client that has just expired, and that stays removed.** That is a false event. No input or output is lost.

Found in 2 of [50,000 fresh seeds](../simulator-excuses.md#version-6). It has not been shown on real processes.

## Cause
The source queues a client's events by the committed ledger, and runs ahead of it. A client of the original connects just as its time runs out. `Expired` is logged and the app is told of the removal, and then the `Joined` that was already queued runs.

Two more of the kind were found by reading:
- Queued inputs of a removed client were dropped only if the app follows presence. Any other app ran them, possibly after the client had been told how far its inputs were saved.
- While no turns run, a client's `Joined` can stay queued through its removal and its readmission. Its next hello then queues a second one.

## Fix
The copy, which alone has the newest ledger, drops these from each batch before it runs (`Machine::drop_outdated`): every input of a removed client, and a `Joined` unless the ledger would open an account for it.
Clearing the source's queue would not do, since the source learns of a removal only at its commit, and may have two batches on their way by then.

**Left alone.** A client that is removed in the middle of an entry, because it fell behind or made room for another, still has its later events of that entry run. They come before the news of its removal, and are committed with it.

## Tests
`a_client_that_expires_as_it_joins_is_not_announced_to_the_app` in the simulator, and the stories `no_app_gets_an_event_of_a_client_that_has_been_removed` and `a_client_joins_once`.
