Fixed. **T1524: a client that had just been admitted was told that the session was full.**

- **Found by** the simulator's maintainer, in seeds 1520152481 and 1520242458.
- **Cause.** The client library keeps a host's last reason for when a refusal falls due. One fell due between the client's admission and its first acknowledgement.
- **Fix.** It forgets that reason when a source serves it.
- **Cost.** None.
- **Test.** `a_client_that_has_been_admitted_is_not_told_that_the_session_is_full`.
