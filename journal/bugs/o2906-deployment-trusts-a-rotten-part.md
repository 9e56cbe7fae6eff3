Fixed. **O2906: `deploy --wait` called an app "ready to run" although no host had a sound copy of one of its parts, and its session stayed `loading`.**

Found by a model, in damaging large assets. The same part rots on every host, while the app is only deployed.

## Cause
`Bundles::lacking` goes by the names of files, and by reads that have already failed. Nothing read the parts of an app that no session ran.

## Fix
An operator that has the app's files has each host read them, eight parts to a call, and then sends those that are damaged. So one `deploy`, `create`, `upgrade` or `restore` replaces them all. A host that has the assets in memory reads nothing, since it repairs its disk from there.
Reading them all within `HasBundle` would have needed no new call, but 2 GiB on a slow disk outlast a call's timeout.

## Cost, and what is left
It needs version 7, and one more read of the assets on hosts that do not run the app.
`create --app HASH` has no files, and checks nothing. `show` still says only that such a session is loading.

## Test
`audit/cases/run O2906`
