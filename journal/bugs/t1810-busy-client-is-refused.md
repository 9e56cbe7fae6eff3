Fixed. **T1810: a client whose own program was busy for 3 s reported `unreachable`, with no fault.**

**Cause.** After the stall, the JavaScript client's timer ran before the messages that were waiting, and saw 3 s of silence. The Rust client had the same for a different reason:
a `Driver` that is not flushed sends no hellos, so no source answers it. A `Session` has its own thread, and met it only when the whole process was suspended.

**Fix.** A stall of over a second does not count as time without service. The JavaScript client moves its times forward by it, and the Rust client begins its wait again.
Only one stall is excused until the client is heard from again, so a program that is always late still learns of an outage.
That was not enough after a stall of 12 s while dialling: the terminal had hung up, Node.js 20 never said so, and the dead dial took the 1.8 s. Such a dial is now made again at once.

| Not chosen | Why |
|---|---|
| Judge one tick later, once the waiting messages are read | Nothing is waiting if the stall came while dialling, or was so long that the terminal hung up |
| Excuse every late tick | On a loaded machine, short stalls would add up and put a real refusal past its 2 s. A hidden page's timers run once a second, which is why the limit is 1.1 s there |
| Excuse a terminal's own stall too | Its headsets have really had no service, and after a silence of under 1.8 s they leave the timing to it |

**Cost.** If an outage begins during such a stall, the refusal comes up to 1.8 s after the stall's end.

    audit/cases/run busy_client_is_refused
