"""A record is one JSON array on each line: the wall-clock time, a kind, and that kind's fields."""

import json
import threading
import time


class Record:
    def __init__(self, path):
        self.file, self.lock = open(path, "w"), threading.Lock()

    def add(self, kind, *fields):
        with self.lock:
            if not self.file.closed:
                self.file.write(json.dumps([time.time(), kind, *fields]) + "\n")

    def close(self):
        self.add("end")
        with self.lock:
            self.file.close()


def read(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]
