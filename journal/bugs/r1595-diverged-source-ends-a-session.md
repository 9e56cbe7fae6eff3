Fixed. **R1595: once a source whose memory had one flipped bit has restarted, no command can serve, save or restore its session's acknowledged inputs.** Three sound disks still have them.

**Promise.** An acknowledged input is never lost, even if the source vanishes (promise 4). One host that holds a session is enough for a save (docs/saving.md). The fault model does not list failing memory, but docs/protocol.md has rules for copies that disagree.

**Trigger.** A bit flips in the source's memory, here in a word that the app never reads. It gets into a sampled digest, both followers object, and the session stops, as it should. The source's host then restarts.

**Harm.** All three replays now diverge at that entry, again and again. `status` says only that the session is `loading`. `resume --accept-loss` refuses, and points to silent hosts. `session save` fails with the false reason that no host holds a base and the log after it. A save from before the restart cannot be restored either. Replay would have given every output that the client had.

**Cause.** The only way out, which is to empty the objectors' disks, needs the source's copy in memory. Nothing lets an operator accept the replayed state, or end the log before the entry: `Machine::replay` fails, for hosts and for `session restore` alike. `Member::invalidate_copy` distrusts each base, and `Replica::status` offers such a base to a save only while no leader is heard.

**Fix.** A member that has diverged offers its base to a save. A restore that diverges says so, and names `--accept-divergence`, with which it takes the state that replay gives, whatever the digests say.
If a turn cannot be replayed at all, it restores the state before that entry, and warns of what it leaves out. The save still has those inputs.

That needs an operator's word. One digest covers both outputs and samples, so a replay cannot show that only an unread word differed, nor that its own base is the right one.

**Cost.** The session itself stays stopped, so its clients need new tokens.

**Tests.** The case now repeats a restore that has diverged with the flag, and also demands every acknowledged input. Before the fix, two functions of `diverged_source_ends_a_session` failed in 3 of 3 runs, and both controls passed in all.

Found by the tester of the core.
