Fixed. **O939: `--args` gave the app's start a payload of over 65,536 bytes.**

Found by the tester of apps and SDKs.

## Cause
Nothing checked the length.

## Fix
`create` and `dev` refuse it before they change anything. Hosts refuse it too, since an earlier release's command could ask for it. A save of a session that already has such arguments can still be restored.

## Cost
None.

## Tests
`audit/cases/run O939`, and `a_host_founds_no_session_whose_arguments_outgrow_a_payload`.
