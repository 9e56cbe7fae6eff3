Fixed. **O1321: a closed session was deleted at its second move, however soon that came.** A client that returned within the promised 10 s lost its outputs.

## How it showed
A tester once saw a headset told `discarded` 9 s after a close. That run was not kept. Reading found two ways to it beside [O1320](o1320-closed-session-is-deleted-during-an-outage.md).

## Cause
Each source began the 10 s afresh. So that a session which kept moving would still be deleted, the second source deleted it in place of handing it on.
The 10 s also had no slack for the command to return, or for the client to get from its terminal to the source.

## Fix
That rule is gone. A source tells its successor how long it has waited (`MemberMessage::Lingered`), and the wait is 10.75 s.

## Cost
A closed session stays 0.75 s longer. If that message is lost, the wait begins again.

## Test
The story `moves_neither_shorten_nor_lengthen_a_closed_sessions_wait_for_an_absent_client`.
