"""With `--json`, a warning must still go to standard error, unless the report has it."""

import re

from harness import Cluster, case, changes, demand, need, wait_for
from save_after_accepted_losses import cut_the_power, put_back_the_logs, save


def restore_beside_a_later_base(*flags):
    cluster = put_back_the_logs(lambda *all_three: cut_the_power(*all_three, times=1))
    other = need(re.search(r"saved/base-[0-9-]+", save(cluster).text), "the save has no second base")[0]
    cluster.attempt("session", "close", "job", "--force")
    wait_for(lambda: not cluster.sessions(), "its deletion", every=0.3)
    restored = cluster.attempt("session", "restore", "older", "--from", cluster.directory / "saved", *flags)
    need(restored.status == 0, restored.text)
    demand(other in restored.output + restored.errors, f"nothing names {other}, which has later inputs: {restored.text}")


def revoke_beside_a_strangers_change(*flags):
    cluster = Cluster()
    new_key = changes.add_key(cluster)
    cluster.operate("cluster", "revoke", "client", "1" * 32, 0, file=changes.other_operator(cluster, "stranger"))
    revoked = cluster.attempt("cluster", "revoke", "credential", "2" * 32, "--key", new_key, *flags)
    need(revoked.status == 0, revoked.text)
    demand("that the cluster file lacks" in revoked.text, f"nothing names the other change: {revoked.text}")


@case("O2942", seconds=25)
def of_a_restore():
    restore_beside_a_later_base("--json")


@case("O2942")
def of_a_revocation():
    revoke_beside_a_strangers_change("--json")


@case("O2942", seconds=35)
def control():
    revoke_beside_a_strangers_change()
    restore_beside_a_later_base()
