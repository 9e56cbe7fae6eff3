Fixed. **O2686: `create --from` overfills a cell.**

Found by a model that tested `58693543` as a user.

- **How it showed.** 32 sessions in two cells ended up as about 23 and 9.
- **Cause.** Hosts show a session only once it is founded, and up to 32 creations chose at once.
- **Fix.** An operator and its forks share their recent choices, and count those that the hosts' answers cannot have. That covers the requests of one API server too.
- **Cost.** None. Separate processes still do not see each other's choices.

    audit/cases/run O2686
