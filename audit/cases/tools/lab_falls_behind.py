"""A run in which the lab's own relay fell behind must say so in its verdict, and not just blame the hosts.

The lab's process is stopped for 50 ms in every 250, while its hosts run on.
"""

import json
import re
import signal
import time

from harness import case, demand, machine, need, scenarios


@case("K8", seconds=25)
def while_it_is_stopped():
    out = machine.new_directory("run")
    overrides = scenarios.overriding(["faults=[]", "expect.faults=0", "expect.timing=true", "lab.poll=false"])
    lab = machine.spawn([machine.statite(), "run", scenarios.SCENARIOS / "smoke.toml", "--out", out, *overrides], out / "lab.log")
    while lab.poll() is None:
        lab.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        lab.send_signal(signal.SIGCONT)
        time.sleep(0.2)
    need(lab.returncode in (0, 1), f"the lab could not run: {(out / 'lab.log').read_text()[-300:]}")

    report = json.loads((out / "report.json").read_text())
    late_ms = report["lab"]["emulator_lateness_ms"]["p99"]
    need(late_ms > 10, f"the relay was only {late_ms} ms late")
    demand(
        any(re.search(r"\b(lab|relay|emulator)\b", each["what"]) for each in report["violations"]),
        f"the relay was {late_ms:.0f} ms late at p99, and the verdict does not mention the lab. "
        f"It names {sorted({each['promise'] for each in report['violations']})}",
    )
