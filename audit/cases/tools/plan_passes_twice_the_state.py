"""Hosts whose memory is twice a session's state, which is the documented least. `plan` must not pass a run that cannot start."""

from harness import case, need
from plan_passes_what_hosts_refuse import statuses


@case("T1272", seconds=35, cores=2)
def exactly_twice():
    statuses("hosts.limits.memory_mib=64")


@case("T1272", cores=2)
def control():
    need(statuses("hosts.limits.memory_mib=80") == (0, 0), "the scenario does not fit even with room")
