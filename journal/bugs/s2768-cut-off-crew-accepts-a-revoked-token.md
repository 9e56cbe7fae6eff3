Fixed. **S2768: a token whose revocation had exited with 0 opened its session.**

Found by a model that followed up a lead. The crew was cut off from the other hosts, and both stations were down during the command.

- **Cause.** A majority of the hosts confirms a revocation, and a crew of three is seldom in it. Stations pass a version on to the hosts in range, but only if they have it.
- **Fix.** While any host lacks it, the revocation of a token or a client is confirmed only once a station of its site has it, or the session has logged it. Otherwise the command exits with 1, and says so.
- **Cost.** A site whose stations are both down has no confirmed revocation, and serves nobody either.
- **Left alone.** A token that is given by its fingerprint names no site, so it is confirmed by a majority, like a host's credential.
- **The case** required status 0 in its set-up. It now accepts status 1 with this reason, repeats the command once the stations run, and makes the same demand of the token.

    audit/cases/run S2768
