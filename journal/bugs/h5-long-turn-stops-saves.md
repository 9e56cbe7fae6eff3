Fixed. **H5: one session's long turn stopped every save of a base on its host**, and could take up the slots for seeding too.

## How it showed
Found by the independent review of `171906a`.

`long_turn_stops_all_saves.py`: while one session ran a legal turn of 100 s, a healthy session's log was not trimmed on that host.

## Cause
A cut begins and ends between two of its copy's jobs, and waited for that without limit. A host saves one base at a time, and cuts two at a time for other hosts.

## Fix
A cut gives up after 1 s, and further ones fail at once until the turn has ended. That alone would mean that an app whose turns are all long could never be cut. So the copy then takes a whole image by itself,
and keeps it for 10 s for whoever asks next (`host/src/copy/cut.rs`). Saves, seeding and delta syncs all go through this.

## Cost
After a turn that kept a cut waiting, the app stops once more, for as long as its memory takes to copy.

## Tests
`one_sessions_long_turn_does_not_keep_its_host_from_saving_anothers_base`, in `host/tests/containment.rs`, serves a third session throughout. `a_cut_gives_up_on_a_long_turn_and_the_next_gets_the_state_after_it`.
The script now prints that every host trimmed its log.

## Attacks
The first script was run on a release build, and every host trimmed its log. The code was read, and nothing else was tried.
