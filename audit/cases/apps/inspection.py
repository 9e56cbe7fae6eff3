"""apps/inspection: every overlay, frame, label and work order is right through moves, a killed source and an outage, and
`statite replay` of its save gives one state. No time is judged."""

import os
import shutil
import subprocess

from harness import builds, case, demand, machine, say
from harness.machine import PROJECT


@case("inspection", seconds=70, cores=4, memory_gib=6, online=True)
def every_answer_is_right() -> None:
    root = machine.new_directory("inspection")
    app = shutil.copytree(builds.inspection(), root / "apps/inspection")
    shutil.copytree(PROJECT / "apps/inspection/trial", app / "trial", dirs_exist_ok=True)
    (root / "headset").symlink_to(PROJECT / "headset")
    words = ["node", "--experimental-websocket", "--no-warnings", "trial/main.js", "--answers-only"]
    words += ["--handovers", "0", "--outage", "3", "--slow-call", "8"]
    environment = os.environ | {"STATITE": str(machine.statite())}
    done = subprocess.run(words, cwd=app, env=environment, capture_output=True, text=True, check=False)
    say(done.stdout)
    demand(done.returncode == 0 and "Every answer is right" in done.stdout, f"the trial failed: {done.stderr[-2000:]}")
