"""A command that rewrites a file should change the file that its name leads to.

Trigger: the cluster file or a credential is a symbolic link, as into a repository. `apply` and `keys renew` exit with 0.
"""

from harness import Cluster, case, changes, demand, machine


def kept_elsewhere(file, is_linked):
    """Returns the real file."""
    if not is_linked:
        return file
    real = file.rename(machine.new_directory("repository") / file.name)
    file.symlink_to(real)
    return real


def apply_and_renew(is_linked):
    cluster = Cluster(terminals=0)
    credential = cluster.directory / "host-0.credential"
    real_file, real_credential = kept_elsewhere(cluster.file, is_linked), kept_elsewhere(credential, is_linked)
    changes.edit(cluster.file, "hop_ms = 3.6", "hop_ms = 3.7")
    before = {each: each.read_text() for each in (real_file, real_credential)}
    cluster.operate("cluster", "apply")
    machine.run("keys", "renew", "--key", cluster.key, credential)
    unchanged = [each.name for each, text in before.items() if each.read_text() == text]
    demand(not unchanged, f"`apply` and `renew` succeeded, and left the real {unchanged} as they were")


@case("O1805")
def behind_links():
    apply_and_renew(is_linked=True)


@case("O1805")
def control():
    apply_and_renew(is_linked=False)
