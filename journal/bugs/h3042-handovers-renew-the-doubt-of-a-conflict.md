Open. **H3042: under a moving sky, a true bare 409 from a service that honours keys never reaches the app, and no later call to that service is sent.** After 420 s and three planned handovers, the server had been asked 103 times, and the next call was still waiting. Under a still sky the app has its answer after 302 s. A call with a deadline ends as unknown instead.

- **Promise.** A bare 409 or 423 is given to the app after 5 minutes ([conflicts](../../docs/outside-service.md#conflicts)), and a planned handover changes nothing for a call ([services](../../docs/services.md#results)).
- **Trigger.** No fault. The service has `honours_keys = true` and the default `retrying_gateway`, and answers a call that has no deadline with 409. The session moves at least once in every 5 minutes, as it does under satellites.
- **Cause.** Each source has its own `Attempts` for a call. `CallNews::Released` passes on only that a request may have arrived, and a wait. So `Senders::begin` starts the 5 minutes again, and the new source's first 409 is news in `learn_from`, which starts them once more. For effects the fence carries the doubt's age and the status.
- **The fix of [O924](o924-applied-effect-gets-a-false-answer.md) made it common.** `58693543` gives the app the 409 at once. By reading, it has the same restart, but only after an answer has been lost. The cure, `retrying_gateway = false`, is refused until the cluster has been raised to version 7.
- **Suggested fix.** Have `Released` carry the doubt's age and the status that was heard, and begin the next sender with those, as `Attempts::on_fence` does. That needs version 7. Until then, the known issues and the changelog should say that such calls need a deadline or the setting.

Found by a model, by reading and then on real processes. [The script](../checks/h3042-handovers-renew-the-doubt-of-a-conflict.txt) takes 7 minutes, so it is not among the cases. Its control has a still sky.

    cp journal/checks/h3042-*.txt audit/cases/effects/doubt_is_renewed.py && audit/cases/run H3042
