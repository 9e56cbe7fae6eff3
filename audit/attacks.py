#!/usr/bin/env python3
"""The audit with the attacks of stories.py in place of its steady load. It takes audit.py's arguments."""

import fcntl
import json
import multiprocessing
import shutil
import tempfile
import time
import traceback
import zlib
from pathlib import Path

import audit
import history
import stories
from load import Ground
from scene import Scene

HEAD_START_S, SETTLE_S = 3, 50


class Attackers(Ground):
    def start(self):
        names = self.options.stories or stories.stories_for(self.options.plan)
        if "scripts" in names:
            self.scripts()
        self.began = time.time()
        self.deadline = self.began + self.options.duration + SETTLE_S
        self.sources = multiprocessing.Array("i", len(names), lock=False)
        (self.out / "run.json").write_text(json.dumps({"seed": self.options.seed, "stories": names}))
        for index, name in enumerate(names):
            self.drivers.append(multiprocessing.Process(target=self.tell, args=(index, name)))
            self.drivers[-1].start()
        time.sleep(HEAD_START_S)

    def scripts(self):
        """app/main.js with its interpreter. Building that takes a while, so it is kept for all runs of this binary."""
        project = Path(tempfile.gettempdir()) / f"statite-audit-js-{zlib.crc32(Path(self.deployment.statite).read_bytes()):x}"
        with open(f"{project}.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not (project / "app").exists():
                shutil.rmtree(project, ignore_errors=True)
                project.mkdir()
                self.deployment.run("new", project / "script", "--language", "js")
                manifest = project / "script/statite.toml"
                manifest.write_text(manifest.read_text().replace("timers = true", 'timers = true\nservice = "http://localhost"'))
                self.deployment.run("check", "--build", project / "script")
                (project / "app/src").mkdir(parents=True)
                shutil.copy(project / "script/script.wasm", project / "app")
                shutil.rmtree(project / "script")
            shutil.copy(Path(__file__).parent / "app/main.js", project / "app/src")
        return project / "app"

    def tell(self, index, name):
        self.sink.socket.close()
        scene = Scene(self, index, name)
        try:
            getattr(stories, name)(scene)
        except Exception:
            scene.expect("record", False, traceback.format_exc())
        scene.record.close()
        for save in scene.out.glob("save-*"):
            shutil.rmtree(save, ignore_errors=True)


if __name__ == "__main__":
    audit.Ground, audit.checker = Attackers, history
    audit.main()
