Fixed. **O1613: a session that was closed by force serves again if an added station is emptied or revoked, and the others go back to before its addition.**

- **Promise.** A close is final, and a station's lost record makes the session wait for an operator (O1405).
- **Trigger.** farm/3 is added. A frozen crew's session is closed by force. farm/3 gets a new disk, and farm/1 and farm/2 return on backups from before the addition, with their first cluster files. The crew returns.
- **Harm.** The closed session acknowledges inputs, with no word from an operator.
- **Cause.** `Station::on_catch_up` in `station/catch_up.rs` ends the doubt by the station's old configuration, in which no record is lost. Learning of farm/3 does not bring the doubt back.
- **Runs.** It failed in 3 runs of 3, and the control passed as often. An earlier script showed it twice with farm/3 emptied, and twice with it revoked.

Found by the tester of stations.

    audit/cases/run old_stations_end_each_others_doubt

## Fix
Stations no longer judge that no record is lost. Only a source does, by the hosts' configuration.
A station is `refilling` for a record in doubt only while a source sends notes, or a session that awaits an operator would keep it so after every power cut.

Bringing the doubt back when a station learns of another was considered. It may have passed its verdict on by then, and adding a station beside one that is down would stop every session.

## Cost
If all of a site's stations restart together while a crew is out of reach, that session needs them all when it returns, or an operator's word. That was already so with three stations.
