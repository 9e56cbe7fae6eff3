# Checking any client, and one in C#

Real headsets run Unity. A C# client of 112 lines, written from the manual, had worked at once, but lacked live inputs, pacing and the second station. Nothing could have told its author so: the cases for clients knew only our JavaScript library.

## The suite

[Its README](../audit/cases/clients/README.md) says how to use it. The options were compared by reasoning.

| Option | For | Against |
|---|---|---|
| A fake terminal that follows scripts | Quick, and needs no build of Statite | It is a second implementation of the protocol, and a client could pass against its mistakes |
| Recorded transcripts | No timing at all | They fix one order of messages, and a right client may choose another |
| **Real hosts and stations, behind a link that fails** | The terminal and the app judge the client | It needs Linux and a build |

A client is wrapped in a driver that speaks lines of words, which took 35 lines of JavaScript and 58 of C#. The app repeats its inputs, so one comparison shows that each ran once, in order and with the right bytes.

Both clients pass all 17 checks. To see whether the checks can fail, eight faults were put into the C# client, one at a time:

| Fault | The check said |
|---|---|
| It ignores the window | It ended with `bad_message` |
| It gives its socket the whole window | 91 of 200 outputs came, since its confirmations were stuck |
| It does not ask for outputs in parts | It connected five times for one output |
| It keeps parts from a lost connection | An output had other bytes |
| It never tries the second station | It did not catch up |
| It sends no echo | Transient outputs stopped |
| It sends a frame that depends on a dropped one | It named the frames |
| It does not pace live inputs | **Nothing, at first.** The limit on ordinary inputs kept the wait under the 8 s that were allowed. The check now counts the parts that an ordinary input waits behind: 29, where 12 are allowed |

One failure was the suite's own. The link read 16 KiB before it learnt of its new rate, and then slept for 2.7 s, which any client takes for a lost terminal.

## The C# client

It follows the JavaScript client's rules and constants, without those for browsers' dials.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Where events are raised | In `Update`, which the program calls in each frame | On the socket's thread | Unity's objects belong to one thread, and the client then needs no lock. It costs up to a frame, 11 ms at 90 Hz |
| JSON | The standard library's reader, without reflection | `JsonUtility`, or a package | The first exists only in Unity, so CI could not run it. Stripping unused code breaks reflection |
| The runtime in CI | Debian's Mono | .NET | Unity's runtime is Mono |
| A stored position that is damaged | An error, after which it can join afresh | Dropping only the seal, as in JavaScript | One checksum covers its inputs too |

**The first version used `ClientWebSocket`, and that was wrong.** It passed the suite, and then stalled once in CI, with 131 of 200 outputs and no error. 24 repeats did not show it again.
With inputs sent throughout a download, three runs of three stalled within 25 s. Some connections also ended with an exception in `WriteFrameToSendBuffer`, under the library's own answer to a ping or under our send.
So under Mono 6.8 those two can share one buffer. That a damaged length then made the terminal swallow confirmations is inferred, and was not traced. A damaged payload would reach the app.
A terminal pings after every 2 KiB of output, and nothing lets a caller order the answers. So the client now has 90 lines of its own framing, and one thread that writes everything. That load then ran 184 rounds without a stall, where it had lasted 10 and 12. It is now a check, which the first version fails.

Mono looks for an IP address only among a certificate's DNS names. So give stations names.

## Left alone

- **It has not been run in Unity, or under IL2CPP.** It allocates for each message, which a program at 90 Hz may notice.
- The suite does not cover `pending`, `settled`, or joining afresh after a removal. The C# code for those is untested.
- The Rust client does not use the terminal's protocol, so it is not checked here.
