Open. **O3322: a client that uses `afresh` for a token's first use drops its very first live input, if that is marked as dependent.** It then drops every later one on the track, until one is not so marked.

Found by a model, on real processes. [O2669's fix](o2669-position-forgets-a-dropped-frame.md) brought it in. It is small: each drop is reported, and a program that begins with a key frame never meets it.

- **Promise.** A dependent item is dropped if the one before it was, or was an earlier client's. Here there was none. [The manual](../../docs/live-data.md#joining-afresh) says that `afresh` is right for a token's first use, and O2669 says that a first item is still sent, "since programs may rely on that".
- **Cause.** The JavaScript and C# clients begin each track with a gap whenever `afresh` is given, before they know whether the session has had any input from them. By reading, so does the Rust client.
- **Suggested fix.** Say in the manual that each track must begin with an independent item. Or else leave out the gap if the session's position has no acknowledged input.

    audit/cases/run O3322
