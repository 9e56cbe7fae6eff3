Fixed. **T1608: beside a station with a slow disk, a handover could pause for 0.2 s.**

Found by the tester of the stations' fixes, by reading. A successor is passed the late station's answer to an earlier note, and took that for being ahead of the other station.

## Fix
A late station counts as ahead only with a commit of this source's that no other has noted.

    audit/cases/run T1608
