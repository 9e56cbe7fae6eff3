//! Sums up the sensors' readings, sixty times a second.

use serde::Serialize;

const PACKETS_PER_SECOND: u64 = 3500;
const OVERLAYS_PER_SECOND: u64 = 60;
const SENSORS: usize = 38;

#[derive(Default, Serialize)]
pub struct Telemetry {
    /// The number of the latest packet. Those that went stale in the headset leave gaps.
    through: u32,
    packets: u64,
    /// The CRC-32 of all packets so far.
    checksum: u32,
    /// Each sensor's least and greatest reading since the last overlay, and the sum of them all.
    sensors: Vec<[i64; 3]>,
}

impl Telemetry {
    /// A packet is a `u32` number, and an `i16` for each sensor. Returns whether an overlay is due. Packets keep the time,
    /// so that an overlay leaves with the newest readings and does not wait for a timer.
    pub fn add(&mut self, packet: &[u8]) -> Result<bool, String> {
        let parts = packet.split_first_chunk().filter(|(_, readings)| readings.len() == 2 * SENSORS);
        let (&number, readings) = parts.ok_or("a telemetry packet must have 80 bytes")?;
        let previous = std::mem::replace(&mut self.through, u32::from_le_bytes(number));
        let mut checksum = crc32fast::Hasher::new_with_initial(self.checksum);
        checksum.update(packet);
        (self.packets, self.checksum) = (self.packets + 1, checksum.finalize());
        self.sensors.resize(SENSORS, [i64::MAX, i64::MIN, 0]);
        for ([least, greatest, sum], &reading) in self.sensors.iter_mut().zip(readings.as_chunks().0) {
            let reading = i64::from(i16::from_le_bytes(reading));
            (*least, *greatest, *sum) = (reading.min(*least), reading.max(*greatest), *sum + reading);
        }
        let tick = |number| u64::from(number) * OVERLAYS_PER_SECOND / PACKETS_PER_SECOND;
        Ok(tick(self.through) != tick(previous))
    }

    pub fn begin_interval(&mut self) {
        self.sensors.clear();
    }
}
