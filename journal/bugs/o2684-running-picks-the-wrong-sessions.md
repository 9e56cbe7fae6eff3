Fixed. **O2684: `--running` closes a session of another version, or leaves one out in silence.**

Found by a model that tested `58693543` as a user.

- **How it showed.** `close --running HASH_1` deleted a session that ran `HASH_2`, and exited with 0. It took an upgrade while the command worked on earlier sessions, or a former member that answered while the crew was silent.
- **Cause.** The selection believed whichever holder came first, even one on an old disk, and nothing looked again.
- **Fix.** `SessionSurvey::version` is known only from a confirmed source with the lease. Any other session is waited for, and is then a doubt. Each is judged again in its turn. The close goes as `Call::IfRunning`, which the source refuses on another version or during an upgrade. An upgrade is tied to the version by its number. [one-path-and-three-answers.md](../one-path-and-three-answers.md) has the design.
- **Cost.** A session without a source makes `--running` wait 3 s and exit with 1, whichever app it runs. So it does `upgrade --all`. A session still at protocol version 6 has only the look just before the request, which leaves one round trip open.

The cases cover the selection and the second look. `a_session_that_was_chosen_by_its_version_is_left_alone_once_it_runs_another` covers the source's check.

    audit/cases/run O2684
