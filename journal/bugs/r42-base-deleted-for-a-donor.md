Fixed. **R42: a host deleted its only base as soon as another host offered one.** If that donor's disk was then lost, so was the last copy of acknowledged inputs.
It takes three damaged disks, after which the session is refused as lost in any case. It is a case that the fix of [R24](r24-old-state-given-up-before-the-new.md) missed.

## How it showed
Found by the simulator, as `statite sim --seed 82013374` at `ff675d2`: "host 1 deletes the last copy of an acknowledged input".

It showed on real hosts too. One's log was put back to before its base, and it joined again over a slow link. The other two disks were emptied before the new base had come, and no base was left.

## Cause
R24 keeps the bases that a former log holds. One that the log had not reached belongs to no former log, and was kept only while there was no donor (`member/bases.rs`). A save did not look for such a base either.

## Fix
It is kept until a newer base is held, as a former log is, unless the disk is full and a donor is there. The host's status lists it as a former log without entries, so a save starts from it if nothing better is left.

At first a base was listed only if it was of the same term as the new log's start, since another may never have been committed. That is [R57](r57-lone-base-of-an-earlier-term.md).

## Cost
Until its new base has come, such a host needs disk for the old one as well.

## Tests
`it_keeps_a_base_that_its_old_log_never_reached_until_it_has_a_newer_one` fails without the fix. The seed passes, and the real hosts kept the base, which was then saved and replayed.

## Attacks
Only its author's: a full disk, in that story, and fresh plain and harsh seeds.

Then by someone else on real hosts: with and without a restart of that host, and with its log begun anew twice. Each time the base was saved, replayed and restored with its note. After a move it was kept but not saved, which is R57.
