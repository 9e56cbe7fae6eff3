Fixed. **O157: files as people save them were refused,** and a running cluster never said that its element sets were old.

## How it showed
Found by an independent review of `bf8c219`: a byte-order mark, OMM as CSV, a drag term such as `50000-10`, traces with a header or semicolons, sites from a spreadsheet, and times with a zone.

## Fix
`sky/src/input` has one reader each for text (`encoding_rs`), tables (`csv`) and times (`chrono`). `site_list` can name a file. `status`, a metric and an alert report old sets, by their median epoch: the newest hid a stale catalogue behind one new set, and the oldest would be some dead satellite's.

A table's separator is the one that most of its lines have. Decimal commas are read only beside semicolons, and a file that mixes them with points is refused, since `53.100` could then be either. OMM as XML or KVN, and text in a Windows code page, are refused with the cause.

## Tests
`sky/tests/sky/files.rs`, `every_form_of_a_trace_gives_the_same_samples` and `status_says_that_a_running_clusters_element_sets_are_old`.
