"""A voter that replaces a lost one must ask for its base within 10 s, ahead of other sessions' planned ones.

This is a dry run, and so deterministic.
"""

import re

from harness import case, demand, need, scenarios

LOST_AT_S, FOUNDERS = 10, {0, 1, 2}


@case("R6", cores=1)
def behind_planned_bases():
    trace = scenarios.dry_run("voter_waits_for_its_base.toml")
    votes_from, asks_at = {}, {}
    for at, session, host, what in re.findall(r"(?m)^ *([\d.]+) (\S+) h(\d+): (.*)", trace):
        if what.startswith("CrewChanged"):
            for voter in re.search(r"voters: \[(.*?)\]", what)[1].split(", "):
                votes_from.setdefault((session, int(voter.split(".")[0])), float(at))
        elif what.startswith("Seeding"):
            asks_at.setdefault((session, int(host)), float(at))
    need(votes_from and asks_at, "the trace has no `CrewChanged` or no `Seeding`")

    newcomers = {(session, host): at for (session, host), at in votes_from.items() if host not in FOUNDERS}
    if not any(LOST_AT_S < at < LOST_AT_S + 30 for at in newcomers.values()):
        return "no new host was given a vote after the loss"
    waits = [round(asks_at[voter] - at) for voter, at in newcomers.items() if voter in asks_at and asks_at[voter] - at > 10]
    demand(not waits, f"{len(waits)} sessions had a voter that did not ask for its base within 10 s, but after {waits}")
