"""A restore must count the inputs that the original acknowledged while the restore was uploading."""

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, apps, case, demand, machine, need, say, wait_for


@case("O137", seconds=15)
def resumed_during_the_upload():
    cluster = Cluster(has_network=True)
    text = (machine.FILES / "notes.wat").read_text().replace("PAGES", "128")
    trap = "(if (i32.eq (i32.load8_u (i32.const 1024)) (i32.const 84)) (then unreachable))"
    text = text.replace("(local.set $length (i32.const 4))", "(local.set $length (i32.const 4))" + trap)
    session, client = cluster.serve("job", apps.from_text(text, limits="suspend_after_failures = 1"))

    def fail():
        client.send(b"T")
        wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.1)

    def try_again():
        cluster.operate("session", "resume", session)
        client.must_be_served(*[apps.note("kept")] * 50)
        fail()

    fail()
    saved = cluster.directory / "saved"
    cluster.operate("session", "save", session, "--out", saved)
    cluster.network.impose([(OPERATOR, FIRST_HOST + host) for host in cluster.hosts], mbit=8, queue_s=0.05)
    restore = cluster.operate_in_background("session", "restore", "copy", "--from", saved)
    wait_for(lambda: list((cluster.data(0) / "bases").glob("*.draft")), "the upload", every=0.01)
    try_again()
    need(restore.wait() == 0, cluster.log("operator"))
    told = cluster.log("operator")
    notes = apps.note_count(cluster.client("copy").must_be_answered(b"x"))
    say(told, f"The copy has {notes} notes. Client: {client}")
    demand("acknowledged 51 inputs" in told, f"the copy has {notes} of 50 acknowledged notes: {told}")
