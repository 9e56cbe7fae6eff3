Fixed. **T2687: `create --from` refuses a list that Windows has saved, and names no cause.**

Found by a model that tested `58693543` as a user.

- **How it showed.** A list with a byte-order mark gave "expected value at line 1 column 1".
- **Cause.** The raw bytes went to the JSON parser.
- **Fix.** It is read by the function that reads lists of sites, which takes UTF-8 and UTF-16. An empty name is refused too.
- **Cost.** None.

    audit/cases/run T2687
