//! A sizing as text.

use std::fmt::{self, Display, Formatter};

use super::{Machine, Run, Sizing, Use};
use crate::scenario::FleetLayout;

fn gib(mib: f64) -> String {
    format!("{:.1} GiB", mib / 1024.0)
}

impl Display for Use {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [memory, logs, bases] = [self.memory_mib, self.log_mib, self.base_mib].map(gib);
        let Self { copies, sources, host_cores, .. } = self;
        write!(
            f,
            "{copies:.0} copies, {sources:.0} sources: {host_cores:.1} cores, {memory} of memory, {logs} of logs, {bases} of bases"
        )
    }
}

impl Display for Sizing {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let is_spread = self.layout == FleetLayout::Spread;
        match self.least_cells {
            _ if !is_spread => writeln!(f, "With one cell for each machine, the most that is held at once")?,
            Some(least) => {
                writeln!(f, "Cells needed: {least}. With {}, the most that is held at once", self.cells)?
            }
            None => writeln!(
                f,
                "No number of cells is enough. With {}, the most that is held at once",
                self.cells
            )?,
        }
        writeln!(f, "  by a process   {}", self.busiest_process)?;
        writeln!(f, "  by a host      {}", self.busiest_host)?;
        let Some(run) = &self.run else { return writeln!(f, "\nNo number of such machines is enough") };
        match run.machines {
            1 if !is_spread => writeln!(f, "\nOn one machine")?,
            machines if !is_spread => writeln!(f, "\nOn {machines} machines")?,
            1 => writeln!(f, "\nOn one machine, with --set hosts.cells={}", self.cells)?,
            machines => writeln!(
                f,
                "\nOn {machines} machines, with --set hosts.cells={} --set fleet.ground_machines={}",
                self.cells, run.ground_machines
            )?,
        }
        run.write(self.machine.as_ref(), f)
    }
}

impl Run {
    fn write(&self, machine: Option<&Machine>, f: &mut Formatter<'_>) -> fmt::Result {
        let [mean, peak, disk] = [self.mean_memory_mib, self.peak_memory_mib, self.peak_disk_mib].map(gib);
        writeln!(
            f,
            "  All hosts      {:.1} cores and {mean} of memory on average; at most {peak}, and {disk} of disk",
            self.cores
        )?;
        writeln!(
            f,
            "  The lab        {:.1} cores, and {:.1} for stations",
            self.lab_cores, self.station_cores
        )?;
        let busiest = &self.busiest_machine;
        writeln!(
            f,
            "  One machine    at most {busiest}, and {:.1} cores for the lab",
            busiest.lab_cores + self.polling_cores as f64
        )?;
        writeln!(
            f,
            "                 {:.1} cores or fewer are busy for 95% of the time",
            self.busy_cores_p95 + self.polling_cores as f64
        )?;
        if self.machines > self.ground_machines {
            let ground = &self.busiest_ground_machine;
            let memory = gib(ground.memory_mib);
            writeln!(
                f,
                "  The ground     at most {:.1} cores and {memory} of memory on one machine",
                ground.cores()
            )?;
            let pair = self.busiest_pair_mbit;
            writeln!(
                f,
                "  One pair       at most {:.0} Mbit/s of logs, and {:.0} with bases",
                pair.logs, pair.with_bases
            )?;
        }
        let Some(machine) = machine else { return Ok(()) };
        let (tightest, strain) = self.strain(machine);
        writeln!(f, "  Tightest       {tightest}, at {:.0}% of what is safe to use", 100.0 * strain)?;
        if !machine.holds(&self.busiest_ground_machine) {
            writeln!(f, "  The ground does not fit. Raise fleet.ground_machines, or leave it to the plan.")?;
        }
        if self.busiest_pair_mbit.with_bases > machine.pair_mbit {
            writeln!(
                f,
                "  Bases will at times fill a pair's network, and arrive later than the forecast has them."
            )?;
        }
        Ok(())
    }
}
