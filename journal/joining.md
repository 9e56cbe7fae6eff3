# How a new member gets its log and its state

## The problem

Every handover needs a new member with 256 MiB of state. Raft's own way is a snapshot, but no log flows
to a follower while one is outstanding, and one cut before the learner joined is rejected. A lost voter
could then not be replaced until a whole base had crossed a link.

## Options

1. **Ship the base that is on disk, and all the log since.** No cut is needed. But that base may be
   minutes old, so up to another 256 MiB of log follows it, through the leader's live link and out of a
   log file that all of the host's sessions share.
2. **Cut a base at the source, and start the learner's log there.** The learner cannot join until the
   cut exists, and the source's state machine has to follow the transfer through changes of term.
3. **Start the learner's log near the present, and let it pull a base that is cut afterwards.** Chosen.
   The base's position falls inside the log that the learner already has, and the ordinary rule for
   copies (valid exactly when the log contains that index and term) decides whether it may be used. The
   donor's protocol is not involved at all, so a transfer outlives any number of fences.

These were compared by reasoning, not by measurement: the first moves up to twice the bytes by
construction, and the second differs only in the amount of code.

## The catch

A voter without a base can be the second disk for new entries. If its log began after the end of the
third member's, then losing the source would leave a base here, a log there, and a gap between them. So
a newcomer's log starts no later than the shortest log of any member that holds a base, and nobody trims
past the end of another member's log.

## Changed pages without tracking them

A slow successor needs the pages that changed since its base. Tracking them at the donor would tie the
donor to that one transfer, and would not survive the donor's loss. The successor sends a hash of each
of its pages instead, and any hot member can answer.
