Open. **T2726: the C# client drops its connection at a fragmented WebSocket message.** It got none of 5 transient outputs, and connected again for each. The JavaScript client got all.

- **Trigger.** A gateway that splits frames at 4 KiB. The case has its own, and no real one was tried.
- **Cause.** `Framing.Read` in `headset/csharp/Framing.cs` refuses continuation frames.
- **Suggested fix.** Join the fragments, as RFC 6455 requires in section 5.4.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2726
