Fixed. **H28: a host that could not print its panic lived on without that thread, and a terminal whose log was not read stopped serving.**

## How it showed
Found by the audit's plan `memory`, with seed 617052. A thread of a host panicked, and memory ran out while it printed the backtrace. The host ran for 75 s more as a source, and operators' commands waited up to 60 s for it.
The same follows from a standard error that nobody reads. The terminal's part was found by reading.

## Cause
A release build aborts only once the panic has been printed, and the other threads run meanwhile. In that run the thread probably waited for the backtrace's lock, which it held itself.
A debug build did not abort at all. Terminals and forwarders wrote their logs from the threads that serve.

## Fix
Before a panic is printed, an alarm is set that ends the process 3 s later (`cli/src/server.rs`, `sys/src/exit.rs`). That needs no memory, lock or thread. Every build then aborts.
The alarm is also set once a host has stopped, since flushing its log and printing its error can block too. Terminals and forwarders get the same, and log through the host's buffer, which drops lines when it is full.

A failed allocation is not a panic, and Rust prints a line before it aborts. If standard error is blocked at that very time, the thread still waits. So does a process that has a warning to print before it starts.

## Cost
A terminal or forwarder that is killed may not have written its last lines.

## Tests
`audit/cases/run H28` fills a pipe that is the process's standard error. `a_host_panics`, which makes one reading of the clock fail, failed with "the host lives on after a panic".
`a_terminal_has_a_line_to_log` failed with "the terminal has stopped serving". `a_host_is_stopped` passed before too: a host whose log is not read serves, and ends on SIGTERM.

## Attacks
None yet. The lack of memory itself was not reproduced.
