"""The audit's own faults must not break a run."""

import multiprocessing
import tempfile
import threading
import time
import unittest
from pathlib import Path

from deployment import Program
from faults import Faults
from sink import SharedFlag


class OldDisks(unittest.TestCase):
    def rolled_back(self, script):
        """The log's files after a host has run `script` on an emptied disk, and has been rolled back."""
        with tempfile.TemporaryDirectory() as directory:
            data = Path(directory)
            (data / "0.old/log").mkdir(parents=True)
            (data / "0.old/log/earlier").touch()
            host = Program(["sh", "-c", f"cd {data}; {script}"], data / "host.log")
            faults = Faults(None, [host], None, data, 0)
            faults.keep_old_disks()
            host.process.wait()
            host.log.close()
            (data / "0").mkdir(exist_ok=True)
            faults.spoil(0, "rolled back")
            return [path.name for path in data.glob("0/log/*")]

    def test_a_host_that_is_slow_to_start_is_waited_for(self):
        self.assertEqual(self.rolled_back("sleep 0.3; mkdir -p 0/log; touch 0/log/mark"), ["mark"])

    def test_a_host_that_does_not_start_keeps_its_last_copy(self):
        self.assertEqual(self.rolled_back("exit 2"), ["earlier"])


class StalledSink(unittest.TestCase):
    def test_a_stall_holds_other_processes_and_ends_although_one_has_died_in_it(self):
        reachable = SharedFlag()
        reachable.clear()
        dies, lives = (multiprocessing.Process(target=reachable.wait, daemon=True) for _ in range(2))
        dies.start()
        lives.start()
        time.sleep(0.3)
        self.assertTrue(dies.is_alive() and lives.is_alive())
        dies.kill()
        dies.join()
        ending = threading.Thread(target=reachable.set, daemon=True)
        ending.start()
        ending.join(30)
        self.assertFalse(ending.is_alive(), "ending the stall hangs")
        lives.join(30)
        self.assertEqual(lives.exitcode, 0)
