use statite_sdk::{App, Client};

/// Ordinary state in ordinary memory. It moves from host to host without any help from this code.
struct Notes {
    notes: Vec<String>,
}

impl App for Notes {
    fn start(_args: &[u8]) -> Self {
        Notes { notes: Vec::new() }
    }

    fn input(&mut self, from: Client, payload: &[u8]) {
        let note = String::from_utf8_lossy(payload).chars().take(100).collect();
        let before = self.notes.last().map_or("", String::as_str);
        let reply = format!("note {}: {note} (the one before: {before})", self.notes.len() + 1);
        self.notes.push(note);
        println!("{} s into the session: {reply}", statite_sdk::clock().as_secs());
        from.send(reply).expect("one short output is within the limits");
    }
}

statite_sdk::app!(Notes);
