"""A host's limit on memory must hold while an app grows, and not only when it is admitted.

The hosts have 512 MiB. An app of 64 KiB, whose manifest allows 4,096 MiB, is told to grow by 1,280 MiB and fill that.
"""

from harness import Cluster, apps, case, demand, machine, need, wait

APP = f"""(module {apps.IMPORTS} (memory 1)
 (func (export "statite_input") (param $client i32) (param $length i32)
  (if (local.get $length) (then
   (if (i32.ge_s (memory.grow (i32.const 20480)) (i32.const 0)) (then
    (memory.fill (i32.const 0) (i32.const 1) (i32.const 0x50000000))))))
  (drop (call $send (local.get $client) (i32.const 0) (i32.const 1)))))"""


@case("H3", memory_gib=6)
def in_one_input():
    cluster = Cluster(tables="[limits]\nmemory_mib = 512")
    app = apps.from_text(APP, limits='memory_mib = 4096\nturn_time = "30s"')
    create = cluster.attempt("session", "create", "grower", "--app", app, "--json")
    if create.status and "memory" in create.text:
        return f"the hosts decline the app: {create.text}"
    need(create.status == 0, create.text)
    client = cluster.client("grower")
    client.must_be_served(b"")
    client.is_served(40, b"grow")
    sizes = lambda: [machine.memory_mib(cluster.processes[host]) for host in cluster.hosts]
    wait(lambda: min(sizes()) > 1280, 10)
    demand(max(sizes()) <= 1024, f"one input took hosts that are limited to 512 MiB to {sizes()} MiB")
