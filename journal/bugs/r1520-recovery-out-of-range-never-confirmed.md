Fixed. **R1520: a recovered crew that had set was not confirmed while its sources kept handing over.** That broke promise 17. Nothing was lost.

- **Found by** the simulator's maintainer, with a power cut in the plan of seed 22.
- **How it showed.** The hosts in range were dead, or were learners that join only a confirmed crew. The session stayed unconfirmed until a dead host returned.
- **Cause.** A source out of range listened for 0.5 s, and then gave the service 1 s to answer a question that it cannot ask. Each source handed over after 1.4 s, and the next began again.
- **Fix.** Such a source does not wait for the service. Turns still wait for a source in range, which asks it and gives it the whole second.
- **Cost.** None.
- **Test.** `a_source_out_of_range_does_not_wait_for_a_service_that_it_cannot_ask`.
