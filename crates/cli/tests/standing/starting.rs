//! What `up` and `dev` do before their sessions are served.

use std::time::Duration;
use std::{fs, thread};

use crate::keyboard::Keyboard;

#[test]
fn dev_does_not_call_a_slow_start_a_refusal() {
    let keyboard = Keyboard::new();
    let mut dev = keyboard.start(
        "statite dev apps/maintenance --no-build --dir dev --set sky.speedup=1 \
         --set 'sky.classes=[{speed=0.005}]'",
    );
    dev.await_line("Ctrl-C");
    let first =
        std::iter::repeat_with(|| dev.await_line("  ")).find(|line| !line.contains(" log  ")).unwrap();
    assert!(first.starts_with("starting"), "{first}");
    assert_eq!(dev.interrupt(), Some(0));
}

#[test]
fn a_background_job_hears_an_interrupt_before_its_hosts_are_up() {
    let mut keyboard = Keyboard::new();
    // The lab blocks when it opens each of these, until somebody reads it.
    keyboard.run("mkdir -p fleet/hosts");
    keyboard.run("mkfifo fleet/events.jsonl fleet/hosts/0.log");
    let up = keyboard.start(
        "timeout -s KILL 30 sh -c \"trap '' INT; exec statite up scenarios/smoke.toml --with-load --dir fleet\"",
    );
    let _events = fs::File::open(keyboard.directory().join("fleet/events.jsonl")).unwrap();
    assert_eq!(up.interrupt(), Some(2));
}

#[test]
fn an_interrupt_does_not_wait_for_a_step_of_setting_up() {
    let keyboard = Keyboard::new();
    let mut up = keyboard.start(
        "statite up scenarios/smoke.toml --with-load --dir fleet --set 'sessions[0].count=60' --set load.state_mib=1",
    );
    up.await_line("Ctrl-C");
    up.freeze_hosts();
    // Time for the lab to ask a frozen host for the next session.
    thread::sleep(Duration::from_millis(200));
    let (status, printed) = up.interrupt_and_read();
    assert_eq!(status, Some(2));
    assert!(!printed.contains("cannot create"), "it waited until the step failed: {printed}");
    assert!(!keyboard.directory().join("fleet/cluster.key").exists());
}
