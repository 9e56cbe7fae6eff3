"""`cluster authority retire` must be safe to repeat, and must not say that the old key has gone while hosts trust it."""

from harness import Cluster, case, changes, demand, need


@case("O44")
def is_repeated():
    cluster = Cluster()
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key)
    retire = lambda *flags: cluster.attempt("cluster", "authority", "retire", "--key", new_key, "--force", *flags)
    cluster.kill(*cluster.hosts)
    need("no host has it yet" in retire("--without-majority").text, "the first attempt was not signed")
    cluster.start(*cluster.hosts)
    repeated = retire()
    demand(repeated.status == 0, f"hosts have versions {changes.versions(cluster)}, and it says: {repeated.text}")
    changes.wait_for_version(cluster, 3)
    demand("has one key" in retire().text, "a retirement succeeds although there is no key to retire")
