"""A host names a setting that it cannot work with, and serves with the largest values that it accepts."""

from harness import Cluster, apps, case, demand, wait

MOST, LONGEST = 2**63 - 1, f'"{2**64 - 1}s"'
SIZES = "datagram_bytes", "log_cache_kib", "least_log_mib", "log_budget_mib"
TIMES = "round_interval", "prompt_within", "gather_interval", "replay_interval", "longest_sync_delay"


@case("H1300")
def are_refused():
    cluster = Cluster(start=False, keys="# setting")
    file = cluster.directory / "host-0.toml"
    usual = file.read_text()
    wrong = [("drain_time", LONGEST), ("limits.cores", "nan"), ("limits.cores", -1), ("protocol.datagram_bytes", 0)]
    wrong += [(f"protocol.{it}", MOST) for it in SIZES] + [(f"protocol.{it}", LONGEST) for it in TIMES]
    for name, value in wrong:
        file.write_text(usual.replace("# setting", f"{name} = {value}"))
        cluster.start(0, may_refuse=True)
        demand(wait(lambda name=name: f"`{name}`" in cluster.log(0), 5), f"{name} = {value} is accepted")


@case("H1300")
def the_largest_that_are_accepted_work():
    ages = '"100000000000s"'
    keys = f"file_pool_mib = {MOST}\nrelease_mib_s = {2**32 - 1}\ndrain_time = {ages}\nkeep_unused_bundles = {LONGEST}"
    limits = "".join(f"{it}_mib = {MOST}\n" for it in ("memory", "disk", "log_disk", "base_disk"))
    # With a large `least_log_mib`, a host rightly has no room for any session.
    sizes = f"datagram_bytes = 65536\nlog_cache_kib = {2**40}\nlog_budget_mib = {2**30}"
    cluster = Cluster(4, keys=keys, tables=f"[limits]\ncores = inf\n{limits}[protocol]\nprompt_within = {ages}\n{sizes}")
    session, client = cluster.serve("job", apps.echo())
    demand(client.is_served(20, *[bytes(60000)] * 10), f"large inputs are not served: {client}")
    cluster.wait_until_whole(session)
    cluster.processes[source := client.source].terminate()
    demand(wait(lambda: not cluster.is_running(source), 30) and client.is_served(20), f"the drain has failed: {client}")
