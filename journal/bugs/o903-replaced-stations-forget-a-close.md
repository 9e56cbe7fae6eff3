Fixed. **O903: Replacing or revoking a site's stations lets a closed session serve beside its copy.**

**Promise.** Q88, Q99. stations.md admits that "whatever only it had noted is forgotten", which arguably covers the second form. In the first, both had the close, and each replacement ran beside a station that had it.

**Trigger.** A crew is out of reach; `close --force` is recorded at both stations; a plain `restore`. Then (1) the stations are replaced one at a time by the documented steps, with `status` and `list` after each, or (2) both are revoked. No disk is harmed. The crew returns.

**Harm.** Every `revoke` exits with 0 and no warning. The closed session acknowledged about 60 inputs and applied about 60 effects in 3 s, and `list` showed two serving sessions named `job`.

**Cause** (read). Nothing copies closes to a new station: `status` and `list` share only open sessions (`crates/protocol/src/station/operator.rs:51`).
With no station left, everything counts as noted (`crates/protocol/src/source/stations.rs:161,172`), and `crates/cli/src/commands/cluster/revoke.rs:58-64` does not check for the last one.

**Runs.** Each form 3 of 3. The control (one station replaced) passed 3 of 3.

**Fix to try.** Have `add-stations` copy every record from the site's other stations. Refuse to revoke a site's last station without a flag.

Found by a tester who followed up others' leads.

## Fix
A new station copies the others' records, and again once it is listed. `revoke station` refuses a site's last station, and one that is still being copied.
A site whose stations have all been revoked in some other way shows nothing. A close is still forgotten if every station that had it dies before another has copied it.

## Cost
A site can no longer go back to having no stations.

## Test
`audit/cases/run replaced_stations_forget_a_close`. Line numbers above are those of `193c9407`.
