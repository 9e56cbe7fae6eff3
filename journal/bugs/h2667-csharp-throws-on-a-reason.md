Fixed. **H2667: the C# client threw from `Update` if an app's reason had U+FFFE or U+FFFF.** Where that was caught, a failed input passed for a success. It was also found as H2728.

Found by two models, which read the client and its libraries.

- **Cause.** The JSON reader applies XML's rule against those two characters.
- **Fix.** They are escaped before it sees them, which costs two copies of each control message.

    audit/cases/run H2667
