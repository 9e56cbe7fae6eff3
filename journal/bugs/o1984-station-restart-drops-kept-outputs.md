Fixed. **O1984: a restart of one station deleted the outputs that a close said were kept for a headset.** The headset was told `discarded` when it returned, which was true.

## How it showed
A close ended while a proxy still held a headset's outputs ([O937](o937-proxys-pongs-end-a-close-early.md)). Its station restarted before the headset returned.

## Cause
Only that station's memory knew that the headset might return (`terminal/src/kept_outputs.rs`). Once its hellos stopped, the closed session was deleted as any other is.
The command's "they are kept" was read from those hellos too.

## Fix
At the first such hello the source logs how long it will keep them (`Note::Kept`, `source/kept_outputs.rs`), no later than it logs the close. It logs what is left after each second in which it could serve.
The session is deleted only once that is zero or the outputs are confirmed. The command names a client only from the committed ledger, so it says no more than the log holds.

| Not chosen | Why |
|---|---|
| A deadline on the clock | An outage would use up the time, and so would a clock that jumps |
| The session's uptime | It stands still after a close. If it ran, absent clients would expire, this one among them |
| The count that every closed session has, in the source's memory | It begins again after any fault. Ten minutes of it might never pass |
| A file at the station | The headset may return by the other station, and a disk may be lost |

## Cost
One small entry a second, for at most 10 minutes. Each handover lengthens the time by up to a second. A headset that returns and still confirms nothing no longer ends the keeping.

## Tests
`audit/cases/run O1984`, and the stories in `kept_outputs.rs`: the terminal dies, and then the source or every host.
