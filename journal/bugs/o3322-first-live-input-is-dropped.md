Fixed. **O3322: a client that used `afresh` for a token's first use dropped its very first live input, if that was marked as dependent.** It then dropped every later one on the track, until one was not so marked.

Found by a model, on real processes. [O2669's fix](o2669-position-forgets-a-dropped-frame.md) brought it in.

- **Cause.** All three clients began each track with a gap whenever `afresh` was given, before they knew whether there had been an earlier process.
- **Fix.** The gaps are put in when the session's position comes, and only if it has an input of this client. Nothing is sent before then.
- **Cost.** An earlier process that had no input saved leaves no trace. If it dropped a key frame, the next sends what depends on that, as one that opens as new does.

    audit/cases/run O3322
