Fixed. **H1261: since the fix of H905, silent requests fill a host's budget, and its sessions do not call a service that has come back, for minutes.**

**Promise.** Q60: a call is repeated after silence, which may mean a dead connection. `docs/resources.md` states the budget, but not that it can outlast the outage. So this is the price of that fix.

**Trigger.** A service's machine or its path hangs, and comes back without resetting the open connections. Meanwhile repeats have filled the budget. It was shown with hard limits of 256 and 1,024 open files. By reading, the largest budget, of 1,024 requests, takes about 100 calling sessions on each host.

**Harm.** With 100 sessions, three hosts, a hard limit of 1,024 files and an outage of 100 s, 94 sessions still had no answer 120 s after the service was back, when the run ended. By reading, they wait until the dead requests reach their 5 minutes. Nothing is lost.

**Cause.** `RequestBudget::permit` in `crates/host/src/service/budget.rs` declines every repeat while the budget is full, and nothing ends an old request to make room. A session could give up one of its own earlier repeats for the new one.

**Runs.** The case failed 2 runs of 2, and the longer form was run once. With a budget that is not full, all 32 sessions have their answers within 15 s.

Found by the tester of apps and connectors.

    audit/cases/run full_budget_hides_a_services_return

## Fix
At the limit a call may still have two requests, and hangs up its latest repeat to make the next. It keeps its first, which may only be slow. A session's answered calls hang up theirs.

**Cost.** The limit can be passed by two requests for each session, in place of one. A repeat that was hung up counts as a lost answer, so a true bare conflict then waits 5 minutes.
