Fixed. **O932: `turn_continues` was ignored in `statite_import`.**

Found by the tester of apps and SDKs. A new version that converted its data in steps got no step, and answered inputs from half of the data.

## Cause
Only ordinary turns looked at the request. An upgrade runs its handlers by another path.

## Fix
The import's request begins the steps, which come before any event, kept ones too. A revision on the tape keeps earlier upgrades as they ran. For the export's request, see [O931](o931-js-upgrade-abandons-a-handler.md).

## Cost
None.

## Tests
`audit/cases/run O932`.
