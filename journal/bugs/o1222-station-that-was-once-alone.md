Fixed. **O1222: a station on a disk from when it was its site's only one lets a closed session serve.**

- **Promise.** docs/stations.md: an old disk is safe to start on, and a station serves nothing after a start until the other has answered or is revoked (O902).
- **Trigger.** A site with one station gets a second. Both record a forced close of a frozen crew. The first starts on its disk and cluster file from before the second was added, while the second is down. The crew returns 4 s later.
- **Harm.** The closed session acknowledges inputs again, with one old disk and no operator.
- **Cause.** `Site::follow_list` sets `is_current` for good from the list on the old disk. Learning of the other station from hosts does not clear it.
- **Runs.** 3 of 3. The control always passed.

Found by the tester of the stations' and commands' fixes.

    audit/cases/run station_that_was_once_alone

## Fix
A station no longer remembers that it is current. It remembers whose records it has copied since it started, and compares that with its present list, and with the stations that each note's source knows.
It copies a new station as soon as that one speaks, which is before `add-stations` lists it, so adding one causes no pause.

The same mistake had another form. Any station's records were enough, so an old station and a new, empty one made each other current while the one with a close was down. A page now says which stations its sender has copied.
The model `replicas` then found a third form: a station copies a new one, that copies a third, and the third is revoked. So a station that has not copied a revoked one copies the others again.

## Cost
A station that `cluster apply` lists before it has ever run stops its site until it starts or is revoked.

## Test
The case, `a_station_is_not_current_once_it_hears_of_another_that_it_has_not_copied`, and `a_page_counts_only_for_this_start_and_for_the_stations_that_its_sender_has_copied`.
