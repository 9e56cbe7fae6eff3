Open. **R902: Revoked stations grant a rollback.**

**Promise:** Q25, Q115, Q7.

**Faults needed:** both stations are revoked while down, and replaced. Hosts go back to a backup that was taken while they were down. The old machines come on, and the replacements start 6 s after the hosts. No station's disk is harmed.

**Harm:** the session serves 1 of 21 acknowledged notes. **It goes on serving with both real stations `up`,** although they had noted more.

**Cause** (by reading, unless it says otherwise): hosts with the old configuration ask only the old stations (`crates/protocol/src/source/stations.rs:106-112`). The real ones then accept notes of a generation that they never granted (`crates/protocol/src/station/record.rs:61,73`), which replaces the mark that proves the loss.

**Runs at 193c9407:** 5 of 5. Controls (the old machines stay off; the replacements start at once) passed 5 of 5.

**Fix to try:** a station that is relied on should refuse a generation that it has not granted, unless that recovery's log holds its mark; the source then goes back to unconfirmed.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run revoked_stations_grant_a_rollback`. Line numbers above are those of `193c9407`.
