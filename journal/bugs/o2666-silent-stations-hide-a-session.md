Fixed. **O2666: while both of a site's stations are down, the API denies that a session exists, and gives its name away.**

Found by a model that tested `58693543` as a user.

- **How it showed.** The list was empty, `GET` and `DELETE` gave 404, and the name was created again at another site.
- **Cause.** `Records::may_lack_sessions` looked only at stations that answered, so it was false when none did. The API turned "no host holds it" into 404.
- **Fix.** A silent station counts as lacking sessions, unless another of its site that has lost nothing answers. While there is one, the API answers 503 in place of 404.
- **Cost.** While a site has no station that answers, any unknown id gets 503, and silent hosts that have left that site count towards a gap.

    audit/cases/run O2666
