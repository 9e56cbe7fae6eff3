Open. **O1984: a restart of one station deletes the outputs that a close said were kept for a headset.** The headset is told `discarded` when it returns, which is true.

- **Trigger.** A close ends while a proxy still holds a headset's outputs ([O937](o937-proxys-pongs-end-a-close-early.md)). Its station restarts before the headset returns.
- **Cause.** Only that station's memory knows that the headset may return (`terminal/src/kept_outputs.rs`). Once its hellos stop, the closed session is deleted as any other is. The outputs did outlast a killed source, a restart of every host and a drain.
- **Fix to try.** Have the source log until when it keeps them.

    audit/cases/run O1984
