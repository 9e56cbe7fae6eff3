"""The documented replacement of the key must not lock the operator out because cluster.toml has an edit in it."""

from harness import Cluster, case, changes, demand, say


def check(has_edit):
    cluster = Cluster(4)
    if has_edit:
        changes.edit(cluster.file, '"farm"', '"farm", "north"')
    key = cluster.directory / "new.key"
    say(added := cluster.attempt("cluster", "authority", "add", key))
    if added.status == 0:
        changes.renew_all(cluster, key)
        tried = [("status",), ("cluster", "pull", "--force"), ("cluster", "apply"), ("cluster", "authority", "retire", "--key", key)]
        results = [cluster.attempt(*words) for words in tried]
        for it in results:
            say(it.status, it.text)
        demand(any(it.status == 0 for it in results), f"no command reaches a host any more: {results[1].text}")


@case("O65")
def with_an_edit():
    check(True)


@case("O65")
def control():
    check(False)
