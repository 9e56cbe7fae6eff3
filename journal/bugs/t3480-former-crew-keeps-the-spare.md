Open. **T3480: a former crew on old disks keeps the only spare host, so the crew that serves is not repaired, and its next loss stops the session.** Nothing is lost.

- **Promise.** 29: with a fourth host, a crew returns to three. It takes several faults.
- **Trigger.** A session's first hosts return on old disks, cut off from its present crew, and recover it. That recovery is never confirmed. It loses a follower, and takes the one host that both crews reach. The serving crew then loses a follower too.
- **Harm.** The serving crew stays at two. When its source dies, the client is told `recovering`, and `show` says `disputed` and points to `session resume`, which is about the former crew's log.
  The session was still stopped 10 s after that source had returned. It served again by itself, with every input, once all hosts and links were back.
- **Cause,** by reading. `Node::on_invite` (`crates/protocol/src/node/admission.rs`) gives up a replica only if `crew.since >= consensus.crew().since`. A recovery's term is far higher than that of a crew that has never stopped, so the invitation gets no answer.
  It does not end the former crew either, although it shows a confirmed crew that is running.
- **Brought in by a fix?** No. `58693543` does the same.
- **Suggested fix.** A member of an unconfirmed crew treats an invitation from a confirmed crew that contradicts it as it would that crew's answer to a census.

Found by a model, in two runs of two, and in one on `58693543`. In the control the former crew needs no spare, and the session outlives both losses.
Copy [the script](../checks/t3480-former-crew-and-the-spare.txt) to `audit/cases/recovery/`, and then:

    audit/cases/run T3480
