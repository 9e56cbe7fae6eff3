#!/usr/bin/env python3
"""The audit with the attacks of stories.py in place of its steady load. It takes audit.py's arguments."""

import json
import multiprocessing
import os
import shutil
import time
import traceback

import audit
import history
from load import Ground
from scene import Scene
from stories import stories_for

HEAD_START_S, SETTLE_S = 3, 50


class Attackers(Ground):
    def start(self):
        self.stories = stories_for(self.options.plan)
        names = os.environ.get("STORIES", " ".join(self.stories)).split()
        self.began, self.sink.reachable = time.time(), multiprocessing.Event()
        self.sink.reachable.set()
        self.deadline = self.began + self.options.duration + SETTLE_S
        self.sources = multiprocessing.Array("i", len(names), lock=False)
        (self.out / "run.json").write_text(json.dumps({"seed": self.options.seed, "stories": names}))
        for index, name in enumerate(names):
            self.drivers.append(multiprocessing.Process(target=self.tell, args=(index, name)))
            self.drivers[-1].start()
        time.sleep(HEAD_START_S)

    def tell(self, index, name):
        self.sink.socket.close()
        scene = Scene(self, index, name)
        try:
            self.stories[name](scene)
        except Exception:
            scene.expect("record", False, traceback.format_exc())
        scene.record.close()
        for save in scene.out.glob("save-*"):
            shutil.rmtree(save, ignore_errors=True)


if __name__ == "__main__":
    audit.Ground, audit.checker = Attackers, history
    audit.main()
