"""A command that is given something impossible refuses it, and changes nothing."""

from harness import Cluster, case, changes, demand, machine


@case("O1303")
def keys_new_in_the_directory_of_a_cluster_whose_key_is_kept_elsewhere():
    directory = machine.new_directory("fleet")
    new = "keys", "new", directory, "--hosts", "127.0.0.1:7400,127.0.0.1:7402,127.0.0.1:7404"
    machine.run(*new)
    for moved in "cluster.key", "cluster.toml":
        (directory / moved).unlink()
        before = {it: it.read_bytes() for it in directory.iterdir()}
        status = machine.attempt(*new).status
        demand(status == 2 and before == {it: it.read_bytes() for it in directory.iterdir()}, "it has overwritten files")


@case("O1304")
def one_address_for_two_ports():
    cluster = Cluster(terminals=0)
    text, ((ip, port), (other_ip, other_port)) = cluster.file.read_text(), map(cluster.address, (1, 2))
    live, bulk = f'"{ip}:{port}"', f'"{ip}:{port + 1}"'
    again = f'\n[[book.hosts]]\nhost = 1\nlive = "{ip}:{port + 50}"\nbulk = "{ip}:{port + 51}"\n'
    for edited in text.replace(f'"{other_ip}:{other_port}"', live), text.replace(bulk, live), text + again:
        cluster.file.write_text(edited)
        applied = cluster.attempt("cluster", "apply", "--force")
        demand(applied.status == 2 and changes.versions(cluster) == [1, 1, 1], f"it was applied: {applied.text}")


@case("O1305")
def revoking_a_host_that_does_not_exist():
    cluster = Cluster(terminals=0)
    revoked = cluster.attempt("cluster", "revoke", "host", 99)
    demand(revoked.status == 2 and changes.versions(cluster) == [1, 1, 1], f"it was revoked: {revoked.text}")
