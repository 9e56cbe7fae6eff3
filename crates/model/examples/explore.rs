//! Searches the crew model with bounds from the command line, which may be far larger than the tests'.
//!
//!     cargo run --release -p statite-model --example explore -- fences=1 elections=1 swaps=1
//!     cargo run --release -p statite-model --example explore -- surveys=2 empty_disks=1 flaw=FoundByMajority

use statite_model::check;
use statite_model::crew::{Bounds, CrewModel, Flaw, Shortcut};

fn main() -> Result<(), String> {
    let mut model = CrewModel { bounds: Bounds::default(), flaw: None, shortcut: None };
    let mut threads = 8;
    for argument in std::env::args().skip(1) {
        let (name, value) = argument.split_once('=').ok_or(format!("write {argument} as name=value"))?;
        if name == "flaw" {
            let flaw = Flaw::ALL.into_iter().find(|flaw| format!("{flaw:?}") == value);
            model.flaw = Some(flaw.ok_or(format!("{value} is not one of {:?}", Flaw::ALL))?);
            continue;
        }
        if name == "shortcut" {
            let rule = Shortcut::ALL.into_iter().find(|rule| format!("{rule:?}") == value);
            model.shortcut = Some(rule.ok_or(format!("{value} is not one of {:?}", Shortcut::ALL))?);
            continue;
        }
        let bounds = &mut model.bounds;
        let setting = match name {
            "threads" => &mut threads,
            "turns" => &mut bounds.turns,
            "elections" => &mut bounds.elections,
            "fences" => &mut bounds.fences,
            "swaps" => &mut bounds.swaps,
            "double_swaps" => &mut bounds.double_swaps,
            "restarts" => &mut bounds.restarts,
            "old_disks" => &mut bounds.old_disks,
            "empty_disks" => &mut bounds.empty_disks,
            "expired_tombstones" => &mut bounds.expired_tombstones,
            "surveys" => &mut bounds.surveys,
            _ => {
                return Err(format!(
                    "{name} is not flaw, shortcut, threads or one of {:?}",
                    Bounds::default()
                ));
            }
        };
        *setting = value.parse().map_err(|_| format!("{name} must be a small number, not {value}"))?;
    }
    let verdict = check(model, threads.into());
    println!("{verdict}");
    verdict.counterexample.map_or(Ok(()), |found| Err(format!("\"{}\" does not hold", found.property)))
}
