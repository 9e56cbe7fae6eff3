//! Jobs, presence, transient outputs and parts of assets, through the Rust SDK.

use statite_membrane::Worker;
use statite_protocol::{JobResult, JobRun, Presence, PreviousJob, Seq};

use super::*;

const APP: &str = r#"
use statite_sdk::jobs::{self, Job, JobError, Jobs, Worker};
use statite_sdk::{App, Client, Departure, Transient};
struct Teller;
fn tell(what: impl std::fmt::Debug) { Transient::on(3).broadcast(format!("{what:?}")).unwrap() }
impl App for Teller {
    fn start(_: &[u8]) -> Self { Teller }
    fn left(&mut self, client: Client, why: Departure) { tell((client, why)) }
    fn returned(&mut self, client: Client, afresh: bool) { tell((client, afresh)) }
    fn input(&mut self, _: Client, args: &[u8]) { tell((jobs::submit("echo", args), jobs::submit_next("other", args))) }
}
impl Jobs for Teller {
    type Worker = Echo;
    fn job_done(&mut self, job: u64, result: Result<&[u8], JobError>) { tell((job, result.map_err(|it| it.kind))) }
}
struct Echo(String);
impl Worker for Echo {
    fn start(name: &str) -> Self {
        let mut part = [0; 2];
        let len = statite_sdk::asset_part("model", 1, &mut part).unwrap();
        Echo(format!("{name} {part:?} of {len}"))
    }
    fn run(&mut self, job: Job) -> Vec<u8> { format!("{}: {job:?}", self.0).into() }
}
statite_sdk::app!(Teller, jobs, presence);
"#;

const TABLES: &str = "[capabilities]\noutput = true\nassets = 'assets'\n[workers.echo]";

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_builds_a_rust_app_with_a_worker_and_live_data() {
    let directory = tempfile::tempdir().unwrap();
    let (root, project) = (directory.path(), directory.path().join("teller"));
    assert_eq!(statite(root, &["new", "teller"]).0, 0);
    fs::write(project.join("src/lib.rs"), APP).unwrap();
    fs::create_dir(project.join("assets")).unwrap();
    fs::write(project.join("assets/model"), [5, 6, 7, 8]).unwrap();
    let manifest = fs::read_to_string(project.join("statite.toml")).unwrap();
    let (head, _) = manifest.split_once("[capabilities]").unwrap();
    fs::write(project.join("statite.toml"), format!("{head}{TABLES}")).unwrap();
    let (status, said) = statite(root, &["check", "--build", "teller"]);
    assert_eq!(status, 0, "{said}");

    let bundle = Bundle::read_project(&project).unwrap();
    let program = Program::load(&bundle, Engine::Cranelift).unwrap();
    let (mut app, mut emitted) =
        (Wasm::new(&program, Box::new(Offering(bundle.clone()))).unwrap(), Vec::new());
    let client = ClientId(3);
    for event in [
        Event::Start { args: Default::default() },
        Event::Input { client, payload: "a".into() },
        Event::JobDone(JobResult::cancelled(Seq(1))),
        Event::Presence { client, change: Presence::Away },
        Event::Presence { client, change: Presence::Afresh },
    ] {
        app.record(&event, &mut Vec::new(), &mut emitted).unwrap();
    }
    let told = emitted.into_iter().filter_map(|emission| match emission {
        Emission::Transient(output) if output.track.number() == 3 => Some(output.payload),
        _ => None,
    });
    let expected =
        ["(Ok(1), Err(NotFound))", "(1, Err(Cancelled))", "(Client(3), Away)", "(Client(3), true)"];
    assert_eq!(Vec::from_iter(told), expected);

    let mut worker = Worker::new(&program, 0, Box::new(Offering(bundle))).unwrap();
    worker.start().unwrap();
    let job = JobRun { job: Seq(1), args: "a".into(), previous: PreviousJob::Lost, is_warm_up: false };
    let described = "echo [6, 7] of 4: Job { args: [97], is_warm_up: false, has_lost_state: true }";
    assert_eq!(worker.run(&job).unwrap(), described);
}
