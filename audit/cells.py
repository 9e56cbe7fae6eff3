"""Faults for hosts that run one process in each cell. Here, as in `Faults`, a victim is a process."""

import shutil
import subprocess

from faults import Faults
from forwarder import FIRST_HOST, GROUND


class CellFaults(Faults):
    def __init__(self, ground, *rest):
        super().__init__(ground, *rest)
        self.per_cell = ground.options.hosts

    def cell_of(self, process):
        first = process - process % self.per_cell
        return self.everyone[first : first + self.per_cell]

    def satellite_of(self, process):
        return self.everyone[process % self.per_cell :: self.per_cell]

    def neighbour(self, process, step):
        return self.cell_of(process)[(process + step) % self.per_cell]

    # A session has one process on a satellite, so the loss of a whole satellite is a single fault to it.
    def kill_satellite(self, disk):
        self.restart("single", dict.fromkeys(self.satellite_of(self.victim()), disk))

    def freeze_satellite(self):
        self.freeze(0.45, 1, 3, hosts=self.satellite_of(self.victim()), severity="single")

    def cut_satellite(self):
        inside = [FIRST_HOST + process for process in self.satellite_of(self.victim())]
        parties = [FIRST_HOST + process for process in self.everyone] + GROUND
        links = [(one, other) for one in parties for other in parties if (one in inside) != (other in inside)]
        self.disturb("single", f"cut off {[party - FIRST_HOST for party in inside]}", links, loss=1)

    def kill_cell(self):
        victim = self.victim()
        self.restart("multiple", dict.fromkeys(self.cell_of(victim), "kept") | {victim: "rolled back"})

    def kill_everything(self):
        emptied = dict.fromkeys(self.satellite_of(self.victim()), "emptied")
        self.restart("multiple", dict.fromkeys(self.everyone, "kept") | emptied)

    def mix_up_disks(self):
        """A process is started on a copy of the disk of its satellite's other cell, and then on its own."""
        victim = self.victim()
        sibling = next(process for process in self.satellite_of(victim) if process != victim)
        own, aside, program = self.data / str(victim), self.data / "aside", self.hosts[victim]
        self.note("single", f"kill {victim} (given the disk of {sibling})")
        program.kill()
        own.rename(aside)
        subprocess.run(["cp", "-r", self.data / str(sibling), own], capture_output=True)
        # An empty disk is any cell's.
        if any(path.is_file() for path in own.glob("*/*")):
            tried = subprocess.run(["timeout", "-sKILL", "5", *program.command], capture_output=True, text=True)
            outcome = "probe passed" if tried.returncode == 2 and "cell" in tried.stderr else "probe failed"
            self.ground.faults.add(outcome, "another cell's disk", tried.stderr[-300:])
        shutil.rmtree(own)
        aside.rename(own)
        program.start()

    def plans(self):
        disks = ["kept", "emptied", "rolled back"]
        return super().plans() | {
            "satellites": [lambda disk=disk: self.kill(disk) for disk in disks]
            + [lambda disk=disk: self.kill_satellite(disk) for disk in disks]
            + [lambda: self.freeze(1, 3), self.freeze_satellite, self.cut_satellite]
            + [self.kill_cell, self.kill_everything, self.mix_up_disks, lambda: self.kill_terminal(0, 1)]
        }
