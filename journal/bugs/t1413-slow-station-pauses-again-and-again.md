Fixed. **T1413: one station's slow disk pauses a session for 0.2 s after each of its syncs, without end.**

**Promise.** "When one station fails, each session pauses once for 0.2 s, and then goes on with the other" (stations.md, Q29).

**Trigger.** Each sync of one station takes over 200 ms. The other station is well.

**Harm.** With syncs of 250 ms, a session paused 60 times in 15 s, for 12.6 s in all, and `status` called both stations `up`. With syncs of 1.3 s it paused 12 times. So a slow station is far worse than a dead one.

**Cause.** `StationLink::on_note` clears `is_late` on any note of this generation, however far behind it is. The source then waits 200 ms for that station again.

**Runs.** 2 of 2 for each length. It is new: with syncs of 250 ms, `662efd6b` passed in 3 of 3. The control always passed.

Found by the tester of stations and commands.

    audit/cases/run slow_station_pauses_again_and_again

## Fix
A late station is waited for again only once it has noted a commit within 200 ms of the other, or has restarted.

## Cost
When a station that was cut off or frozen returns, the first commit after that does not wait for it. It is still sent the note.
