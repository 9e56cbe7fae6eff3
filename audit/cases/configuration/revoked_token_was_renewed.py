"""`revoke credential` covers a token's renewals, which are the other tokens for its client. One issued afterwards works."""

from harness import Cluster, apps, case, demand


def revoke(cluster, token):
    (stolen := cluster.directory / "stolen.token").write_text(token)
    cluster.operate("cluster", "revoke", "credential", stolen)


@case("O1007", seconds=25)
def before_the_revocation():
    cluster = Cluster()
    session = cluster.create("job", apps.echo())
    first, renewal, neighbours = cluster.token(session, 1), cluster.token(session, 1), cluster.token(session, 2)
    revoke(cluster, first)
    demand(cluster.client(session, 2, token=neighbours).is_served(20), "another client's token was revoked too")
    demand(not cluster.client(session, 1, token=renewal).is_served(5), "the renewal of a revoked token is served")


@case("O1007")
def control():
    cluster = Cluster()
    session = cluster.create("job", apps.echo())
    revoke(cluster, first := cluster.token(session, 1))
    replacement = cluster.token(session, 1)
    revoke(cluster, first)
    demand(cluster.client(session, 1, token=replacement).is_served(20), "a token from after the revocation is not served")
