Fixed. **O905: `close --force` says "closed" and exits with 0, and the session goes on serving.**

**Promises:** Q89 ("names the hosts it missed, exits with 1 if they are a majority"), Q88 (a close is final), Q84/Q105 (what a session waits for).

**Trigger.** One station is down while the session moves to three other hosts (a few minutes under the customer's sky). It comes back while the present crew and the other station are out of reach.
No disk is harmed.

**Harm.** `session show` falsely calls the healthy session `missing`: "the hosts that last held it have none of its data", and suggests `close --force`. That exits with 0, with `"closed": true, "unreached": []`,
although it reached none of the crew and only one station. The crew then acknowledges new inputs through the other station. By my reading it deletes the session, with those inputs, whenever it next hears the first.
The control, whose station saw the move, says `silent`, names h3, h4 and h5, and exits with 1.

**Cause.** `crates/admin/src/names.rs:105` takes the crew from whichever stations answer, however old their record is. `crates/cli/src/commands/session/forced_close.rs:58` sets `may_serve` from that alone, so line 69 accepts one station.
Unlike `Operator::discard`, this path never asks the former hosts for their tombstones, which name a later crew, and it ignores `survey.gaps`.

**Runs.** 3 of 3. The control passed 3 of 3.

Found by the tester who checked clients' records under faults.

## Fix
One place, `admin/src/forced_close.rs`, decides whether a forced close has succeeded. It needs every station unless a majority of the crew has deleted the session and too few hosts are silent to hide a later crew. That also covers a former crew that answers from old disks. If no host holds the session, nothing is changed unless every station answers. A survey follows former members' tombstones to the newest crew, so the session is shown as `silent`, with its real hosts.

## Cost
With a station down, a `missing` session cannot be closed until that station is started or revoked. A session without a confirmed source is not called closed while a station and two hosts are silent.

## Test
`audit/cases/run forced_close_trusts_a_stale_station`. Line numbers above are those of `193c9407`.
