Fixed. **O2660: the headset page gave one session's position and waiting inputs to another, if the API had issued the tokens.** Every later job was refused as `out_of_step`, or ran the first one's inputs.

Found by a model that read the clients. It took two jobs in one browser.

- **Cause.** The page stored a position under its token's last 40 characters. The API's tokens all end in the API's certificate. A position did not say whose it was, so no client could notice, and a customer's program could make the same mistake.
- **Fix.** Both clients read the session and the client from the token, keep them in the position, and throw for a token or a renewal that names others. The page stores a position under that name, so a renewed token finds it too (O2802).
- **Rejected.** Taking the name from `opened` needs no knowledge of tokens. But a client that never reached a station has waiting inputs and no name, and a wrong `open` has been sent by the time that the answer comes. A hash of the token changes with each renewal.
- **Stored positions** name nobody, and are taken for the token's. The page still reads its earlier key. With a token of the API it does so only if an input was acknowledged, since the session can then tell whether the position is its own.
- **Cost.** The form of the name in a token is now documented. The C# position has version 2, which the earlier client cannot read.
- **Left alone.** The Rust client's `Start::At` is built by its caller, and holds no inputs.

    audit/cases/run O2660 any_client
