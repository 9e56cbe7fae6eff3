# The lab's verdicts on refused clients and early successors

A model that did not write `deaef9d3` read it, and ran nothing. **Both new verdicts are as strict as the promises.**

- **K2745.** A silence is excused only while the record shows that the same client was refused and has not reopened. Its reopening, a later input of its own, or any input of another client ends that, and each has a unit test.
  A record without `until_reopened` is judged as before. The case gates CI again.
- **K2746.** An urgent seeding keeps its 4 s, and one with a fence keeps its source's window. Only an early one with no fence may meet either limit. Promise 13 asks no more of it.
  A slow follower that was never meant to take over now passes too, if it is hot 4 s before its source sets.
