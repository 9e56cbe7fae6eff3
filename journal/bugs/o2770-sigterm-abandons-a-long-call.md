Fixed. **O2770: SIGTERM turns a call that takes over 60 s into an unknown one.** The host exited with 0 after 60 s, although a drain should wait up to 5 minutes for a call.

Found by a model, on real processes at `58693543`, by stopping a source during a call of 70 s.

- **Cause.** `Driver::has_left` applied `drain_time` to open requests too.
- **Fix.** The host stays while it has a request open for a session that has moved and still needs it, and 2 s longer to pass the answer on. A former source makes no new request, so that ends by itself. A second signal still stops it at once.
- **Cost.** A silent service can keep a host for 5 minutes. The example unit's `TimeoutStopSec` is now 375.
- **Left.** A source that nobody can take over from still stops after `drain_time`, since its calls might never cease.
- **Test.** `audit/cases/run O2770`.
