Fixed. **O53: `stat` gave every asset the inode 0**, so a WASI program that asked whether two names were one file was told yes.

## How it showed
Found by a tester of the clients, with a C program that compares `st_dev` and `st_ino`.

## Cause
`Node::filestat` left both as zero.

## Fix
An asset's or a directory's inode is now a hash of its resolved path. The call is not on the tape, so that alone would have made existing logs replay differently. The first such call in a turn therefore puts a byte on the tape (`Revision`),
and a turn that was recorded without it is replayed with zeroes.

## Cost
A tape has a new kind of item. A host of an earlier build cannot replay a turn that has it, and reports a divergence. In a session that was running before, an asset's inode changes once.

## Tests
`assets_have_inodes_of_their_own_except_in_turns_that_were_recorded_without`, in `membrane/tests/wasi.rs`, and `audit/cases/tools/assets_share_one_inode.py`, which failed on the earlier build.

## Attacks
The test replays a turn with the new tape and with an empty one. The case also names one file in two ways.

A tester ran a command that sums inodes on the earlier build, restarted every host on this one, and restarted one again. No copy diverged, and saves from before and after replayed on two engines.
