"""docs/examples/alerts.yml must not page while every session is served and nothing fails.

The sky runs at ten times its speed, so each second here stands for ten, and the one session for the tens of sessions
whose crews would change as often. It needs `promtool`.
"""

import json
import shutil
import subprocess
import time

from harness import Cluster, apps, case, demand, machine, need, say, sky_of, sleep_until

SAMPLES, SERIES = 450, 'statite_session_states{state="sourceless"'


def watch(cluster):
    _, client = cluster.serve("s", apps.echo())
    client.stream(10)
    began, samples = time.time(), {host: [] for host in cluster.hosts}
    for number in range(SAMPLES):
        sleep_until(began + number / 10)
        for host, values in samples.items():
            values.append(int(cluster.metric(host, SERIES)))
    need(client.is_served(5) and not client.refusals(began), f"the session was not served throughout: {client}")
    say("sourceless samples:", [at for at, values in enumerate(zip(*samples.values(), strict=True)) if any(values)])

    series = [{"series": f'{SERIES},instance="h{host}"}}', "values": " ".join(map(str, it))} for host, it in samples.items()]
    fires = 'ALERTS{alertname="StatiteSessionNotServing",alertstate="firing"}'
    checks = [{"expr": fires, "eval_time": f"{at}s", "exp_samples": []} for at in range(120, SAMPLES, 10)]
    test = {"interval": "1s", "input_series": series, "promql_expr_test": checks}
    rules, file = machine.PROJECT / "docs/examples/alerts.yml", cluster.directory / "test.yml"
    file.write_text(json.dumps({"rule_files": [str(rules)], "evaluation_interval": "10s", "tests": [test]}))
    promtool = need(shutil.which("promtool"), "there is no promtool")
    result = subprocess.run([promtool, "test", "rules", file], capture_output=True, text=True, check=False)
    fired = (result.stdout + result.stderr).count("exp: nil")
    need(result.returncode == 0 or fired, result.stderr)
    demand(not fired, f"with no fault and no refusal, the alert paged at {fired} of {len(checks)} evaluations")


@case("O1258", seconds=50)
def moving():
    rises = [(host - 3) * 20 for host in range(10)]
    watch(Cluster(10, sky_of([(rise, rise + 90) for rise in rises], more="speedup = 10\nperiod_s = 200")))


@case("O1258", seconds=50)
def control():
    watch(Cluster())
