Open. **O2081: a call can be sent long after its deadline.** [The manual](../../docs/services.md#results) says that it is then not sent.

- **Trigger.** The session gets a new source after a time in which it served nobody: a power cut, a suspension, silent stations or a close.
- **Harm.** An order that was good for 5 s can be carried out an hour later. A service that honours keys can get a repeat after it has forgotten the key, although the app's deadline was meant to prevent that.
- **Cause.** A new source takes a call's age from the session's uptime (`Pending::new` in `source/calls.rs`), which stands still at such times.
- **Fix to try.** Log the sky's time for a call with a deadline, and take the greater age. A deadline that comes early makes no result false.

Found by reading.

    audit/cases/run O2081
