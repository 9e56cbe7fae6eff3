Fixed. **H3: a host's memory limit held only at admission.** An app could grow past it, and so could the outputs of an app that was being replayed.

## How it showed
Found by the independent review of `171906a`.

`growth_passes_host_limit.py`: one input took hosts of 512 MiB to 1,300. `replay_hoards_outputs.py`: replaying an app of 64 KiB took hosts of 256 MiB to 760.

## Cause
Growth was checked only against the manifest. An order to replay was bounded by its entries' bytes, although an entry of a few bytes can emit a mebibyte, and all of that is held until the order ends and its entries are known to be committed.

## Fix
Each copy is charged to its host's limit (`host/src/copy/memory.rs`) when it is loaded, delta-synced, upgraded or checkpointed, and on each `memory.grow`. There must be room left to cut a base from it.

`memory.grow` must give one answer everywhere, so the app is never told. On a source the turn fails, and is tried on another host before its client is told why. A follower gives up its copy, which is not a divergence,
and keeps its log and its base. It checks a base's size before loading it.

An entry now says how much it emits. An order ends after 4 MiB, and a copy is given no more while 32 MiB await commit.

What is still outside the charge: ledgers, which have their own limit, the second copy during an upgrade when a cut is under way too, and the first base that a newly admitted host fetches.

## Cost
An app can have at most half of a host's limit. Each entry is four bytes longer.

## Tests
`growth_that_no_host_can_afford_fails_its_input` and `a_host_that_cannot_afford_what_its_source_could_gives_up_its_copy`, in `host/tests/containment.rs`, which serve another session too.
`a_copy_that_is_behind_is_not_ordered_to_emit_more_than_it_should_hold`, in the protocol's stories. Both scripts now print that the hosts kept within their limits.

## Attacks
Both first scripts were run on a release build, where hosts held at most 29 and 73 MiB. Admission still accepted a session of over half a host's limit, whose copy could then never be built.
It is now declined: `a_host_declines_a_session_from_which_it_could_not_cut_a_base` failed without that. That fix was then only read: the size that it checks leaves out a checkpoint, so a failed turn does not make hosts decline a session.
Two more holes are [H18](h18-followers-cannot-afford-a-session.md) and [H19](h19-sessions-fit-only-in-one-order.md). By reading, the image that a copy takes after a long turn is not charged.
