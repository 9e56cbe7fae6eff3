Fixed. **H916: A station does not start if its records give a read error.**

- **Promise broken.** `stations.md:44,51`: a damaged disk is safe to start on, and the station works all the same. Nothing is lost, and the error names the file, but the site's recoveries wait for an operator.
- **Cause.** `crates/station/src/records/mod.rs:27` returns any error of `fs::read`. Only wrong bytes count as damage.
- **Repeated.** 3 of 3, with EIO from a preloaded library. The control's file reads as zeros, and it passed 3 of 3.
- **Right result.** EIO counts as damage: the station starts as `damaged`. Or else the docs say that it refuses, and what to do.

Found by a check against outside specifications and public reports.

## Fix
A page that gives EIO reads as zeros, and so counts as damage. A session that was waiting to be recovered then needs the operator's word, as after any loss of a station's records ([R901](r901-one-station-hides-a-rollback.md)).

## Test
`audit/cases/run station_on_an_unreadable_sector`. Line numbers above are those of `193c9407`.
