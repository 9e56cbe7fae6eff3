Fixed. **O1607: two `revoke station --discard-records` at once take both of a site's stations, if both are down.**

- **Promise.** Two commands cannot take both of a site's stations (stations.md, O1414).
- **Trigger.** Both stations are down, and each is revoked at the same time with both flags.
- **Harm.** The site has no station left. The flags had already given up the records.
- **Cause.** With `--discard-records`, `Operator::is_survived` in `admin/src/departure.rs` counts a silent station as staying, and a silent one gets no mark.
- **Runs.** It failed in 3 runs of 3, and the control passed as often.

Found by the tester of stations.

    audit/cases/run rival_revocations_of_silent_stations

## Fix
A silent station counts as staying only for a silent one with a higher number. So a running station is left if there is one, and otherwise the one with the lowest number.

Demanding a station that answers was considered. No dead station could then be revoked until a new one had been added.

## Cost
The only running station cannot be revoked, nor can the first if all are down. Add a station first.

## Limit
By reading, both can still go if a station starts or stops between the two commands' checks, and one of them has `--discard-records`.
