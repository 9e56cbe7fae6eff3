//! What it costs a donor to find the lines that 5 s of inputs change: by marking pages all that time, or by comparing
//! its memory with the cut afterwards. Build the example apps first.

use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use statite_membrane::{Bundle, Engine, Finish, PAGE, Program, SystemBindings, Wasm};
use statite_protocol::{App, ClientId, Event};
use statite_reference::Settings;
use statite_sys::thread_time;

const INPUTS: usize = 20_000;
/// The two copies alternate, so that whatever else the machine does falls on both.
const BATCH: usize = 200;

fn main() {
    let reference = statite_reference::bundle("http://127.0.0.1:1").unwrap();
    let usual = Settings { effect_rate: 0.0, ..Settings::default() };
    let noise =
        |n: usize| (0..if n.is_multiple_of(8) { 1200 } else { 80 }).map(|_| rand::random::<u8>()).collect();
    measure("reference", &reference, usual.encode(), noise);
    measure("heavy", &reference, Settings { compute_us: 80.0, hot_share: 0.0, ..usual }.encode(), noise);
    measure("scattered", &reference, Settings { writes: 4, hot_share: 0.0, ..usual }.encode(), noise);
    measure("1 GiB", &reference, Settings { state_mib: 1024, ..usual }.encode(), noise);
    let logbook = Bundle::read_project(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../apps/logbook"));
    let entry = |n: usize| format!("add T{} bolt {} checked", n * 7919 % 1000, rand::random::<u64>()).into();
    measure("logbook", &logbook.unwrap(), Bytes::new(), entry);
}

fn measure(name: &str, bundle: &Bundle, args: Bytes, payload: impl Fn(usize) -> Bytes) {
    let (program, client) = (Program::load(bundle, Engine::Cranelift).unwrap(), ClientId(0));
    let [mut plain, mut marking] = [(); 2].map(|()| {
        let mut wasm = Wasm::new(&program, Box::new(SystemBindings::default())).unwrap();
        run(&mut wasm, &[Event::Start { args: args.clone() }, Event::Joined { client }]);
        wasm
    });
    let (earlier, _under_way) = (plain.image().unwrap(), marking.begin_cut());
    let events = Vec::from_iter((0..INPUTS).map(|n| Event::Input { client, payload: payload(n) }));
    let (mut unmarked, mut marked) = (Duration::ZERO, Duration::ZERO);
    for batch in events.chunks(BATCH) {
        unmarked += run(&mut plain, batch);
        marked += run(&mut marking, batch);
    }

    let (began, mut cut) = (thread_time(), plain.begin_cut());
    cut.update(earlier);
    cut.copy().unwrap();
    let Finish::Done(_image, Some(lines)) = plain.finish_cut(cut) else {
        panic!("no turn ran during the cut")
    };
    let comparing = thread_time() - began;
    let mut pages = Vec::from_iter(lines.runs().map(|run| run.start / PAGE));
    pages.dedup();
    println!(
        "{name:10} turns {unmarked:.2?}, with marks {marked:.2?}; comparing {comparing:.1?}; lines {} kB, pages {} kB",
        lines.runs().map(|run| run.len()).sum::<usize>() / 1000,
        pages.len() * PAGE / 1000,
    );
}

fn run(wasm: &mut Wasm, events: &[Event]) -> Duration {
    let began = thread_time();
    events.iter().for_each(|event| wasm.record(event, &mut Vec::new(), &mut Vec::new()).unwrap());
    thread_time() - began
}
