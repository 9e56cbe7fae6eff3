Open. **R1525: in one storm of the simulator, a client is falsely told that too few disks are left.** That breaks promise 7. No loss was reported.

Found by the simulator's maintainer, in [the sweep of fresh seeds](../simulator-excuses.md). `statite sim --seed 1521160717` showed it at about `7ed78627`. It has not been traced, and has no test.
