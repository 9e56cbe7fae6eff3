Fixed. **H1811: a station, a terminal or any other command that was a container's first process ignored SIGTERM and Ctrl-C.**

- **Cause.** They rely on a signal's default action, and the kernel does not apply that to the first process of a namespace. Hosts and labs have handlers, but a host has none while it starts.
- **Harm.** `docker stop` waited out its time and then killed it.
- **Fix.** As process 1, `main` installs a handler for SIGHUP, SIGINT, SIGQUIT and SIGTERM that exits with 128 plus the signal, as a shell would report. A station needs no orderly stop, since it answers only for what it has synced.

## Options
- A handler in each long-running command would miss the next one, and `logs --follow`.
- `signal-hook`'s `register_conditional_shutdown` for every process: it runs all of a signal's actions, so a host would exit instead of draining. And systemd takes an exit with 143 for a failure, but not a death by SIGTERM.
- `signal-hook` also calls the handler that it replaces. So ours asks the kernel whether it is still the installed one, and otherwise does nothing.

`audit/cases/run H1811`
