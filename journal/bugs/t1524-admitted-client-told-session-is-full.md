Open. **T1524: a client that had just been admitted was told that the session was full.**

- **Found by** the simulator's maintainer, in seeds 1520152481 and 1520242458.
- **Cause.** The client library keeps a host's last reason for when a refusal falls due. One fell due between the client's admission and its first acknowledgement.

The commit "Keep the next fixes and their cases" has a fix and its test among its parents. They have not been through CI.
