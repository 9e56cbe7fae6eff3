//! Prints the processor time that one turn of each app takes, on Cranelift. `benches/commands/run.sh` uses it.
//!
//! Usage: turn_cost FIRST_INPUT REPEATED_INPUT PROJECT...

use std::{env, path::Path};

use statite_membrane::{Bundle, Engine, Program, SystemBindings, Wasm};
use statite_protocol::{App, ClientId, Emission, Event};
use statite_sys::thread_time;

const TURNS: u32 = 20_000;
/// The apps alternate, so that whatever else the machine does falls on all of them.
const ROUNDS: usize = 5;

fn main() {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [first, repeated, projects @ ..] = &arguments[..] else { panic!("see the usage in this file") };
    let input = |line: &str| Event::Input { client: ClientId(0), payload: format!("{line}\n").into() };
    let (first, repeated) = (input(first), input(repeated));
    let bundles: Vec<_> =
        projects.iter().map(|path| Bundle::read_project(Path::new(path)).unwrap()).collect();
    let mut micros = vec![Vec::new(); bundles.len()];
    let mut answers = Vec::new();
    for _ in 0..ROUNDS {
        for (bundle, micros) in bundles.iter().zip(&mut micros) {
            let program = Program::load(bundle, Engine::Cranelift).unwrap();
            let mut app = Wasm::new(&program, Box::new(SystemBindings::default())).unwrap();
            turn(&mut app, &Event::Start { args: Default::default() });
            turn(&mut app, &first);
            let began = thread_time();
            (0..TURNS).for_each(|_| drop(turn(&mut app, &repeated)));
            micros.push(((thread_time() - began) / TURNS).as_secs_f64() * 1e6);
            answers.push(turn(&mut app, &repeated));
        }
    }
    assert!(
        answers.iter().all(|answer| !answer.is_empty() && *answer == answers[0]),
        "they differ: {answers:?}"
    );
    for ((project, bundle), mut micros) in projects.iter().zip(&bundles).zip(micros) {
        micros.sort_by(f64::total_cmp);
        let (least, median, most) = (micros[0], micros[ROUNDS / 2], micros[ROUNDS - 1]);
        let kib = bundle.module().len() >> 10;
        println!("{project:14} {kib:5} KiB  {median:8.2} µs a turn ({least:.2} to {most:.2})");
    }
}

fn turn(app: &mut Wasm, event: &Event) -> Vec<Emission> {
    let mut emitted = Vec::new();
    app.record(event, &mut Vec::new(), &mut emitted).unwrap();
    emitted
}
