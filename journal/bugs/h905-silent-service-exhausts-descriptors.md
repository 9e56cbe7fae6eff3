Fixed. **H905: a silent outside service used up every host's descriptors, and stopped other sessions.**

Found by a tester who followed up others' leads. 120 sessions each called a service that never answered, on hosts with a soft limit of 1,024 open files.
After about 270 s a session with no service was refused, and hosts logged sound bundles and a base as damaged.

## Cause
Each repeat left its request open for 5 minutes, about 28 for each session. Nothing bounded their sum, a host did not raise its soft limit, and any error in reading a file counted as damage.

## Fix
A host raises its soft limit. Once a quarter of the limit, or 1,024 requests, are open, only a session that has none may make one (`host/src/service/budget.rs`).
The checks of bases and bundles do not take a lack of descriptors or memory for damage.

## Cost
While the budget was used up, a call on a dead connection was not repeated for up to 5 minutes, which is [H1261](h1261-full-budget-hides-a-services-return.md).

## Tests
`audit/cases/run H905`, and `repeats_take_a_quarter_of_the_files_at_most_and_never_stop_a_first_request`.

## A lower limit
With the soft limit raised, the case still showed over 1,000 threads and files on one host after 210 s, and twice in CI its bystander was refused. Why was not traced.
The limit is now 256, beyond which a call keeps two requests. [The options](../one-transport.md#requests-to-a-silent-service) say why it is not two always.
In one run of the case the most on any host were 379 files and 419 threads, and the bystander was never refused. That is over 256 because each session that moves to a full host may open two more.
