Open. **O1607: two `revoke station --discard-records` at once take both of a site's stations, if both are down.**

- **Promise.** Two commands cannot take both of a site's stations (stations.md, O1414).
- **Trigger.** Both stations are down, and each is revoked at the same time with both flags.
- **Harm.** The site has no station left. The flags had already given up the records.
- **Cause.** With `--discard-records`, `Operator::is_survived` in `admin/src/departure.rs` counts a silent station as staying, and a silent one gets no mark.
- **Runs.** It failed in 3 runs of 3, and the control passed as often.

Found by the tester of stations.

    audit/cases/run rival_revocations_of_silent_stations

## A fix that was undone
`a5497d0f` let a silent station count as staying only for a silent one with a higher number. The case passed three times.
But it refused to revoke the first of two dead stations, which broke the cases of R902 and T1577. The opposite order would refuse what a case of O1221 does.

A command cannot tell a lone revocation from one with a rival unless something that answers keeps the marks, such as a majority of the hosts. That was not built.
