Fixed. **T2726: the C# client dropped its connection at a fragmented WebSocket message.** It got none of 5 transient outputs.

Found by a model, with a gateway of its own that splits frames at 4 KiB.

- **Cause.** The reader took only the frames that a terminal itself sends.
- **Fix.** It joins fragments, up to 1 MiB in all, and answers control frames between them (RFC 6455, section 5.4). A whole frame is not copied, so it costs nothing.

    audit/cases/run T2726
