Fixed. **R907: a host with a full disk gave up its old state before the new base had come.** If both other disks were then lost, nothing could be saved.

## How it showed
A review of the code and the journal found it, as the part of [R24](r24-old-state-given-up-before-the-new.md) that was left. It then showed on real hosts in 4 runs of 5.

## Cause
A full host made room as soon as another member offered it a base.

## Fix
It makes room only once a sound base from its new log's start or later is on its own disk. A save can use that base even if the log never reaches it.
A full host also no longer deletes anything in favour of a base that it has not read since it started.

## Cost
A host whose disk for bases cannot take the new base beside the old state stays without it until space is freed. It drains and reports its disk, and the session has two copies unless another host takes its place.

## Tests
`audit/cases/run R907`. The case used to pass by chance, if the host had not noticed its full disk or its fetch had not ended. It now waits for both.
Two stories demanded the early deletion, and now forbid it. `on_a_full_disk_it_then_makes_room_for_the_entries_that_lead_to_that_base` shows that room is still made.

## Is the changed test as strict?
A model that had not written it compared it with the earlier one. No story showed that a host which keeps its old state goes on. `a_host_whose_disk_was_full_takes_the_new_state_once_it_has_room` demands service meanwhile, and that the host counts again once it has room.
Without more room it makes no progress, which is the cost above.
