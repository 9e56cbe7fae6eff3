Fixed. **K1730: a test of hosts could fail by chance, since a station's directory was still locked after `Station::init`.**

A developer saw `health_answers_head_and_names_its_methods` fail once with `InUse`.

## Cause
By reading. Those tests run stations and hosts in one process, and hosts start a child to compile an app. The child shares every open file until it runs its program, and a lock lasts as long as any of them is open.
The `statite station` command starts no child, so only programs that use the library could meet this.

## Fix
A station's directory is unlocked before it is closed.

## Cost
None.

## Test
`a_directory_serves_one_station_of_one_cluster_in_one_process` now keeps a duplicate of the handle.
