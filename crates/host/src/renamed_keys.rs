//! Keys of configuration files and scenarios that have been renamed. The old ones still work, as serde aliases.

use std::fmt::Display;

use toml::{Table, Value};

const RENAMED: [(&str, &str); 3] = [
    ("share_scrap", "share_file_pool"),
    ("scrap_mib", "file_pool_mib"),
    ("sync_patience", "longest_sync_delay"),
];

/// Prints a warning for each old key in `table`, at any depth.
pub fn warn_of_renamed_keys(file: impl Display, table: &Table) {
    for (old, new) in renamed_keys(table) {
        eprintln!("warning: {file}: `{old}` has been renamed; write `{new}`");
    }
}

fn renamed_keys(table: &Table) -> Vec<(&'static str, &'static str)> {
    let own = RENAMED.into_iter().filter(|(old, _)| table.contains_key(*old));
    own.chain(table.values().filter_map(Value::as_table).flat_map(renamed_keys)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HostConfig;

    #[test]
    fn old_keys_mean_the_same_as_new_ones_and_are_reported() {
        let old = "id = 1\ncluster = 'c'\ncredentials = 'k'\nlog_directory = 'l'\nbase_directory = 'b'
            share_scrap = true\nscrap_mib = 7
            bind = { live = '127.0.0.1:1', bulk = '127.0.0.1:2' }
            protocol.sync_patience = '9ms'";
        let new = RENAMED.iter().fold(old.to_owned(), |text, (old, new)| text.replace(old, new));
        let config = |text: &str| toml::from_str::<HostConfig>(text).unwrap();
        assert_eq!(config(old), config(&new));
        assert_eq!(renamed_keys(&old.parse().unwrap()), RENAMED);
        assert_eq!(renamed_keys(&new.parse().unwrap()), []);
    }
}
