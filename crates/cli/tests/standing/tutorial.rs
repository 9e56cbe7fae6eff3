//! Follows `docs/tutorial.md` as it is written: its commands, what it types, and what it says comes back.

use std::fs;

use crate::keyboard::{Keyboard, REPOSITORY, Running};

fn follow_the_tutorial(language: &str, options_for_up: &str) {
    let page = fs::read_to_string(format!("{REPOSITORY}/docs/tutorial.md")).unwrap();
    let transcript = page.split("```").find_map(|block| block.strip_prefix("text\n")).unwrap();
    let commands =
        page.lines().filter(|line| line.starts_with("    statite") || line.starts_with("    export"));

    let (mut keyboard, mut cluster, mut printed) = (Keyboard::new(), None, String::new());
    for command in commands.map(str::trim) {
        match command.split(' ').nth(1) {
            Some("new") => printed = keyboard.run(&format!("{command} --language {language}")),
            Some("dev") => converse(keyboard.start(command), transcript),
            Some("up") => {
                _ = cluster
                    .insert(keyboard.start(&format!("{command} {options_for_up}")))
                    .await_line("Ctrl-C")
            }
            _ => printed = keyboard.run(command),
        }
    }
    assert!(printed.contains("an operator asked"), "the last command tells of no move:\n{printed}");
    assert_eq!(cluster.unwrap().interrupt(), Some(0));
}

/// Hosts and times differ from run to run, and outputs do not. A log line may come before its output or after.
fn converse(mut dev: Running, transcript: &str) {
    let mut outputs = 0;
    for line in transcript.lines() {
        match line.trim_start().split_once("  ") {
            None => dev.type_line(line),
            Some(("output", _)) => {
                let pair = [dev.await_line(" note "), dev.await_line(" note ")];
                assert!(pair.iter().any(|printed| printed == line), "expected `{line}` in {pair:?}");
                assert!(pair.iter().any(|printed| printed.trim_start().starts_with("log")), "{pair:?}");
                outputs += 1;
            }
            Some(("log", _)) => {}
            Some((kind, _)) => _ = dev.await_line(&format!("{kind}  ")),
        }
    }
    assert!(outputs >= 2 && transcript.contains("moved"), "the tutorial no longer shows a move");
    assert_eq!(dev.interrupt(), Some(0));
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_follows_the_tutorial_in_rust() {
    follow_the_tutorial("rust", "");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_follows_the_tutorial_in_c() {
    follow_the_tutorial("c", "");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_follows_the_tutorial_in_javascript() {
    // A successor can take longer to compile QuickJS than the fast sky's window of 6 s lasts. The source then leaves
    // because it is out of range, and not because the operator asked.
    follow_the_tutorial("js", "--set sky.speedup=1");
}
