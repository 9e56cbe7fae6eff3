*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **O452: an app that `deploy` had confirmed was deleted after a day without a session, or lost as disks were replaced one by one.**

## Cause
Hosts treated it like any other bundle. That was documented, but a backend whose credential cannot upload code has no way to deploy again.

## Fix
Its keepers mark it, remind each other of it, and fetch it if they lack it. See [finding-sessions.md](../finding-sessions.md#apps).

## Cost
Old versions take room until `deploy --remove`.

## Tests
`audit/cases/deployed_apps_stay.py`, and `a_bundle_is_deleted_once_no_base_or_log_names_it_and_not_before`.
