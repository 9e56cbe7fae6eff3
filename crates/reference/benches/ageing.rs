//! What packing a base costs as the reference app's state ages: `cargo bench -p statite-reference --bench ageing`.

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use statite_membrane::{Engine, Program, SystemBindings, Wasm};
use statite_protocol::{App, ClientId, Event, Position, SessionId};
use statite_reference::Settings;
use statite_store::{BaseReader, BaseWriter, CHUNK, Preamble};
use statite_sys::thread_time;

/// In minutes of the reference load. The long haul compares its fifth minute or so with its thirty-second.
const AGES: [u64; 5] = [0, 5, 15, 25, 32];
const ROUNDS: usize = 15;

/// The app's memory at each age. Compute is turned off, because it does not affect which memory changes.
fn memories(incompressible: f64) -> Vec<Vec<u8>> {
    let settings = Settings { incompressible, compute_us: 0.0, effect_rate: 0.0, ..Settings::default() };
    let bundle = statite_reference::bundle("http://127.0.0.1:1").unwrap();
    let program = Program::load(&bundle, Engine::Cranelift).unwrap();
    let mut wasm = Wasm::new(&program, Box::new(SystemBindings::default())).unwrap();
    let (client, mut random, mut inputs) = (ClientId(0), SmallRng::seed_from_u64(1), 0);
    for event in [Event::Start { args: settings.encode() }, Event::Joined { client }] {
        wasm.record(&event, &mut Vec::new(), &mut Vec::new()).unwrap();
    }
    let at_age = |minutes: u64| {
        while inputs < minutes * 60 * settings.input_rate as u64 {
            inputs += 1;
            let mut payload = vec![0; if inputs % 8 == 0 { 1200 } else { 80 }];
            random.fill_bytes(&mut payload);
            wasm.record(&Event::Input { client, payload: payload.into() }, &mut Vec::new(), &mut Vec::new())
                .unwrap();
        }
        wasm.image().unwrap().memory().to_vec()
    };
    AGES.map(at_age).into()
}

/// The processor time of packing `memory` into `base`, and of unpacking it again. Both include the hash.
fn pack_and_unpack(memory: &[u8], base: &mut Vec<u8>, unpacked: &mut [u8]) -> [Duration; 2] {
    let (session, position, memory_len) = (SessionId::default(), Position::default(), memory.len() as u64);
    let preamble = Preamble { session, position, ledger: Bytes::new(), header: Bytes::new(), memory_len };
    base.clear();
    let began = thread_time();
    let mut writer = BaseWriter::begin(&mut *base, &preamble).unwrap();
    memory.chunks(CHUNK).enumerate().for_each(|(number, chunk)| writer.chunk(number, chunk).unwrap());
    writer.finish().unwrap();
    let packed = thread_time();
    BaseReader::begin(&base[..]).unwrap().finish(Some(&mut unpacked[..memory.len()])).unwrap();
    [packed - began, thread_time() - packed]
}

fn main() {
    println!("incompressible  age, min  base, MB  pack, ms  unpack, ms");
    let (mut base, mut unpacked) = (Vec::new(), vec![1; 300 << 20]);
    for incompressible in [0.65, 1.0] {
        let memories = memories(incompressible);
        // Interleave the ages, so that changes in the machine's speed affect all of them equally.
        let mut rounds = AGES.map(|_| Vec::new());
        for (age, memory) in memories.iter().enumerate().cycle().take(ROUNDS * AGES.len()) {
            rounds[age].push((pack_and_unpack(memory, &mut base, &mut unpacked), base.len()));
        }
        for (age, mut rounds) in AGES.into_iter().zip(rounds) {
            let [pack, unpack] = [0, 1].map(|step| {
                rounds.sort_by_key(|(times, _)| times[step]);
                rounds[ROUNDS / 2].0[step].as_millis()
            });
            println!("{incompressible:14} {age:9} {:9} {pack:9} {unpack:11}", rounds[0].1 / 1_000_000);
        }
    }
}
