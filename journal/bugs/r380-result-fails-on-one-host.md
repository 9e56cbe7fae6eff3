Fixed. **R380: a job's result could fail after only one host had tried it.** No release had jobs.

A turn that runs out of time has failed only once it has done so on two hosts. If its event was a job's result, the second host ran the job again, and could get other bytes.
It counted the first host's attempt all the same. So that result was dropped, and the session suspended, after one try. The simulator's oracle found this.

Comparing the bytes would have let a handler that is too slow for any result go from host to host for ever. Instead the ledger keeps a result that has been tried, and every later source tries that one.
The test is `a_second_host_tries_a_turn_with_the_result_that_the_first_had`.
