Fixed. **R1521: two lost packets made a recovery begin again after 2.5 s.** The session could then miss the 5 s of promise 17. Nothing was lost.

- **Found by** the simulator's maintainer, once its power cuts had lossy laser links again.
- **How it showed.** With a power cut in the plan of seed 1520050430, one request for a vote was lost, and so was the answer to the other. Nobody stood again until the members gave up their identities.
- **Cause.** A recovered crew's first entry must be written in the term that the recovery chose, so its founder may not begin another term. Raft asks for each term's votes only once.
- **Fix.** The founder repeats its requests every 250 ms, in the same term.
- **Cost.** None.
- **Test.** `a_recovery_does_not_begin_again_because_its_requests_for_votes_were_lost`.
