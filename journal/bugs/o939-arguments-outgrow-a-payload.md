Partly fixed. **O939: `--args` gave the app's start a payload of over 65,536 bytes.**

Found by the tester of apps and SDKs.

## Cause
Nothing checked the length.

## Fix
`create` and `dev` refuse it before they change anything. Hosts do not check it, so an earlier release's command could still ask for it.

## Cost
None.

## Tests
`audit/cases/run O939`.
