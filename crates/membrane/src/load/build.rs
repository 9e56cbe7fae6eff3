//! Names this build of the program by its contents, since a file's times change whenever it is installed.

use std::fs::File;
use std::sync::OnceLock;
use std::{io, path::Path};

use object::elf::{ELF_NOTE_GNU, FileHeader64, NT_GNU_BUILD_ID};
use object::read::elf::{FileHeader, ProgramHeader};
use object::{Endianness, ReadCache};

pub(super) fn this_build() -> io::Result<&'static [u8]> {
    static KNOWN: OnceLock<Vec<u8>> = OnceLock::new();
    if let Some(known) = KNOWN.get() {
        return Ok(known);
    }
    let found = identify(Path::new("/proc/self/exe"))?;
    Ok(KNOWN.get_or_init(|| found))
}

/// The linker's hash of the program saves reading all of it.
fn identify(program: &Path) -> io::Result<Vec<u8>> {
    match build_id(File::open(program)?) {
        Some(id) => Ok(id),
        None => Ok(blake3::Hasher::new().update_reader(File::open(program)?)?.finalize().as_bytes().into()),
    }
}

fn build_id(file: File) -> Option<Vec<u8>> {
    let data = &ReadCache::new(file);
    let header = FileHeader64::<Endianness>::parse(data).ok()?;
    let endian = header.endian().ok()?;
    let segments = header.program_headers(endian, data).ok()?.iter();
    let mut notes = segments.filter_map(|it| it.notes(endian, data).ok()?).flatten().map_while(Result::ok);
    notes
        .find(|it| it.name() == ELF_NOTE_GNU && it.n_type(endian) == NT_GNU_BUILD_ID)
        .map(|it| it.desc().into())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn programs_have_one_name_only_if_they_are_the_same() {
        let directory = tempfile::tempdir().unwrap();
        let name = |bytes: &[u8]| {
            fs::write(directory.path().join("program"), bytes).unwrap();
            identify(&directory.path().join("program")).unwrap()
        };
        let shell = fs::read("/bin/sh").unwrap();
        assert_eq!(name(&shell), identify(Path::new("/bin/sh")).unwrap());
        assert_ne!(name(&shell), this_build().unwrap());
        assert!(name(b"no id") == name(b"no id") && name(b"no id") != name(b"no ID"));
    }
}
