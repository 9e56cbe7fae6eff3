Fixed. **R67: a session that was made while two hosts were down needed an operator after a power cut,** although every host had its own disk. The fix of [R26](r26-former-crew-confirmed-without-the-later-disks.md) brought this in.

## How it showed
Found by a tester of that fix.

Two of five hosts were stopped, the others were restarted, and a session was made. After a power cut all five came back, and the session said that those two had new disks.

## Cause
Hosts kept what they had heard of each other's disks only in memory. So the restart forgot the two, and the new session's log never named them.

## Fix
A host stores what it has heard, in `disks` in its base directory, and starts with that (`host/src/disk_gossip.rs`). The rule is the same: a disk that a source logs was made before it did so.
[Hosts that nobody has ever heard of](r66-hosts-out-of-reach-count-as-new.md) still count as new.

## Cost
A thread, and a file of about 12 bytes for each host, which is written at each start and when a host gets a new disk.

## Tests
`since_they_were_down` in `audit/cases/recovery/hosts_that_a_log_never_met.py` failed with "have new disks".

## Attacks
A tester started five real hosts with that file empty, random, with flipped bits, replaced by a directory, and gone with its disk. A session that was then made came back from a power cut with no operator.
