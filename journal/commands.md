# Commands

A WASI command is made resumable by Binaryen's Asyncify, once, when it is bundled. While it is blocked its call stack
is bytes in the image's header, so the log, bases, replay and handovers treat it like any other app.

## The problem

Prebuilt modules did not run, mostly because they have a main loop. Everything else in the system relies on the call
stack being empty between turns: a base is memory, globals and a header, and it is the same on three engines and two
processors. A program that is blocked in `fd_read` has a stack of native frames.

## Options

- *Keep the program on its own native stack, and switch away from it when it blocks.* It would run at full speed, but the frames
  belong to one engine, one processor and one variant of the module. A new copy could get them only by replaying from the first turn, so
  the log could never be cut. Not built.
- *Call `main` again for each input.* That is a different program: the shell would forget its open transaction. Not built.
- *Write our own transformation.* It would need no outside tool, and is a compiler pass that Binaryen has tested for years. Not built.
- *Run Asyncify on each host.* Two versions of Binaryen would give two layouts of the saved stack, and a successor would rewind into the wrong locals.
- *Run Asyncify when bundling.* Chosen. The result is under the bundle's hash. Hosts check it and count its stack as they do any module's,
  and do not trust that it was really transformed: a forged one fails its own turn, in the same way on every engine.

Asyncify wants a buffer in linear memory, and an unmodified program has none to spare. Growing its memory would be seen by its
allocator, and a second memory is not allowed. But none of the program's own code runs while it unwinds or rewinds, so the bottom of
memory is borrowed for that long and then put back.

## Cost

`benches/commands/run.sh` gives the processor time of one turn on Cranelift, as the median of five alternating rounds of 20,000 turns. The
host side was the `dev` profile, on a busy x86-64 machine. Both forms give the same output, which the benchmark checks.

| Turn | Reactor | Command | Ratio |
|---|---|---|---|
| Echo | 0.40 µs | 1.69 µs | 4.2 |
| SQLite inserts one row | 8.5 µs | 15.7 µs | 1.9 |
| SQLite sums 1,000 rows | 95 µs | 209 µs | 2.2 |

The reactor calls the same source of SQLite as a library. So blocking is cheap, and the cost is in all the code that might block:
any function with an indirect call is instrumented, and that includes SQLite's interpreter. Telling Asyncify to ignore indirect calls
is not an option, because the C library reads through a function pointer.

The shell's module is 1.3 MB before the transformation. What follows Asyncify matters:

| Then | Module | Transforming, processor time | 1,000 rows summed |
|---|---|---|---|
| Nothing | 4.5 MB | 9 s | The benchmark was stopped after 10 minutes and 2 GB, with no result |
| `-O1`, chosen | 2.1 MB | 23 s | 212 µs |
| `-O2` | 2.1 MB | 41 s | 277 µs |

## Large inputs

Microseconds of processor time to echo one input, from `turn_cost`: the median of five rounds of 500 turns, on a busy machine.

| | 80 bytes | 1,200 | 60,000 |
|---|---|---|---|
| A reactor in C | 0.3 | 0.3 | 2.1 |
| A command, with its input searched and copied a byte at a time | 1.5 | 5.2 | 223 |
| A command, with `memchr` and block copies | 1.3 | 1.3 | 6.5 |
| JavaScript, as bytes | 8 | 5 | 16 |
| JavaScript, through a string | 9 | 8 | 114 |

A command copies an input four times where a reactor does twice, and unwinds its stack for about 1 µs. That is most of what is left.

JavaScript's strings were the worst gap. Nearly all of that time went into four scans of one byte at a time: QuickJS's own, into a string and out of it, and our two searches for half of a surrogate pair.
ASCII is now recognised 32 bytes at a time, and copied (`sdk/js/jobs.c`). Apart from that, the prelude ended each turn with a destructuring assignment, for which QuickJS makes an array and an iterator.
These are medians of five alternating rounds of 20,000 turns, on a busy machine. The first two rows differ only by the assignment, and their ranges overlap.

| | 80 bytes | 1,200 | 60,000 |
|---|---|---|---|
| As bytes, before | 7.0 | 6.3 | 10.7 |
| As bytes, now | 6.1 | 5.7 | 9.7 |
| Through a string, before | 8.2 | 10.7 | 96 |
| Through a string, now | 7.8 | 8.6 | 19 |

The 5 µs that remain are spread over the interpreter, and the objects, promises and functions that it makes for the prelude's `async` handler. Text that is not all ASCII takes as long as before, and one quick scan more.

## What is tested

The shell and Boolector, taken unchanged from PyPI, run on a cluster through handovers and the loss of the source with its disk.
Every move finds the shell in an open transaction with half a statement read. `membrane/tests/commands.rs` moves small programs to another
engine after every turn, beside a copy that only replays, and compares their whole states.

## Wrong guesses

- I expected `-O2` to be the faster code. It is a third slower.
- Installing Binaryen changed every C build, because clang runs any `wasm-opt` that it finds, and that drops the names of functions.
  Clang 19's `--no-wasm-opt` skips linking altogether, so the SDK passes `-O2` to the compiler proper instead.

## Not built

A writable file system, an end of input, and a session that ends when its program exits.

## The rules in full

[The manual](../docs/sessions.md) has what an operator needs to act. These passages were in it, and are exact about the cases at the edges.

A majority of its crew. For 1.5 s its source has had no lease, or has been unable to commit, or has had under two disks that could |

Every station of its site to grant its recovery, after up to 2 s for objections. Or you, if a station has lost its record of it or was revoked meanwhile, or a station or host shows that it went further, which can also stop a session that is serving |

If old disks bring a former crew back, it serves nobody, and commands go to the current one. It is deleted once it hears that the current crew is running.

A drain can wait for a recovery. Until that is confirmed, a host is kept if it has entries or a base from beyond the recovered log, since those may have been acknowledged, or if it [has answered a save](../journal/bugs/o48-drain-after-an-unconfirmed-save.md).
While a recovery waits for hosts or is disputed, hosts that have the session's earlier state may be kept too.

That exits with 0 once the drop is committed and noted, even if a later event suspends the session again. `resume` ends only the suspension that it names, so two commands at once drop one event.
That is

- **Clients.** A headset has its outputs once they have arrived at the headset itself. A silent client is waited for during 2 s of service.
  If it returns within 10 s more of service, the closed session stays until that client has its outputs, unless the session is restored or closed by force. After a power cut, that needs all three of its hosts.
  If a headset [leaves without confirming them](../docs/terminal-protocol.md#closing), the command names it, as does `unconfirmed_clients` in `--json`, and the closed session keeps them for a while.
  A client that comes later, and may lack outputs or acknowledgements, is told `discarded` and never `closed`.

- **Answers.** The app is given every answer for 5 s, counted from the close or from the last answer to an earlier effect. Beyond that, only such an effect is waited for, while the service has a request for it open.
  [Calls to named services](../docs/services.md#the-last-turn) count alike, and an app with a last turn has its `closing_time`. An unknown call is named, and counts as a rejection unless the app has been told of it.
  Turns then stop, as they do at once with `--save` or if the app cannot run. The remaining effects are still delivered, and the command names those whose answers the app has missed (`untold_answers` in JSON).
  If one was rejected or not sent, or the app failed meanwhile, the session waits as `unsaved` and the command exits with 1, unless it was closed with `--save` or a save holds that failure. A restored session is given those answers.

`--force` waits for none of these, and says what it discards. If no source logs it within 3 s, the stations record it, and each host that answers deletes its copy and keeps a *tombstone*, a small record of the close.
The command names the crew's hosts that it could not reach. Those delete the session when they hear from the others, if the close succeeded, or at a second `close --force`.

It exits with 1 if any station of the site is silent, or if the hosts that it missed are a majority. Those can go on serving, unless every station has recorded the close, in which case `closed` is true in `--json`.
