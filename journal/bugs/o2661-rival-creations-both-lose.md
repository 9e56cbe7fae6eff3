Fixed. **O2661: two creations of one name are both told `name_taken`, and no session has that name.**

Found by a model that tested `58693543` as a user.

- **How it showed.** 8 of 10 races between two sites ended so.
- **Cause.** Each waited for the other and withdrew. Each then took the rival's absence from its own site's stations to mean that the rival had the name.
- **Fix.** Of rivals at two sites, the higher id withdraws at once. The API reads the rival at every site, and refuses only once that has founders, and so can no longer withdraw.
- **Cost.** None measured. At one site the first station still decides.

    audit/cases/run O2661
