//! The two kinds of file on a host's disk, as `docs/formats.md` lays them out.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use statite_protocol::{
    Driver, Entry, EntryKind, HostId, Index, Position, SessionId, Stored, Term, Time, Write,
};
use statite_store::{BaseReader, BaseWriter, Disk, LOG_VERSION, MemoryDisk, PAGE, Preamble, Settings, Store};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{SEPARATOR, pieces};

const SECTOR: usize = 512;
/// What lies between a frame's length and its records. Only a frame that does not verify needs it.
const PARITY_AND_LABEL: usize = 76;
const SESSION: SessionId = SessionId([1; 16]);

/// The first piece flips bits of a sound header, and each other is a frame's body. The
/// store opens it, reads it back, writes after it, and a node starts from what it found.
pub fn segment(data: &[u8]) {
    let mut pieces = pieces(data);
    let words = [u64::from_le_bytes(*b"STATLOG\n"), LOG_VERSION, 1, 0, SECTOR as u64, 0, 0];
    let mut file = words.map(u64::to_le_bytes).concat();
    file.iter_mut().zip(pieces.next().unwrap_or_default()).for_each(|(byte, flip)| *byte ^= flip);
    file.extend(xxh3_64(&file).to_le_bytes());
    file.extend(0_u64.to_le_bytes());
    file.extend(xxh3_64(&file).to_le_bytes());
    file.resize(SECTOR, 0);
    for body in pieces {
        let (checksum, len) =
            (xxh3_64_with_seed(body, file.len() as u64), (PARITY_AND_LABEL + body.len()) as u32);
        let frame = [&checksum.to_le_bytes()[..], &len.to_le_bytes(), &[0; PARITY_AND_LABEL], body].concat();
        // A frame that verifies needs no stamps either.
        for payload in frame.chunks(SECTOR - 8) {
            file.extend(payload);
            file.resize(file.len().next_multiple_of(SECTOR), 0);
        }
    }

    let (disk, directory) = (MemoryDisk::default(), Path::new("data"));
    let written = disk.create(&directory.join("0000000000000001.log"));
    written.and_then(|to| to.write_at(0, &file).and_then(|()| to.sync())).expect("the disk is sound");
    let settings = Settings { segment_bytes: 8192, ..Settings::default() };
    let Ok((store, stored)) = Store::open(Arc::new(disk), directory, directory, settings, drop) else {
        return;
    };
    for found in &stored {
        if let Stored::Member { session, log, .. } = found {
            store.log.read(*session, log.start.index.next(), 1 << 20).ok();
            store.log.read(*session, log.last, 1).ok();
        }
    }
    Driver::new(HostId(0), Default::default(), 1, stored, Time::ZERO).poll(Time::ZERO, &mut Vec::new());
}

/// The frames of a log that a real store wrote.
pub fn segments() -> Vec<Vec<u8>> {
    let at = |term, index| Position { term: Term(term), index: Index(index) };
    let entry = |position| Entry { position, kind: EntryKind::Turns, data: Bytes::from_static(b"turns") };
    let writes = [
        Write::Metadata(Bytes::from_static(b"\x01header")),
        Write::Restart(at(1, 4)),
        Write::Append([at(1, 5), at(1, 6), at(2, 7)].map(entry).into()),
        Write::Append(vec![entry(at(3, 7))]),
        Write::Trim(at(1, 5)),
    ];
    let (disk, directory) = (MemoryDisk::default(), Path::new("data"));
    let (synced, syncs) = std::sync::mpsc::channel();
    let report = move |event| drop(synced.send(event));
    let opened = Store::open(Arc::new(disk.clone()), directory, directory, Settings::default(), report);
    let (store, _) = opened.expect("the disk is sound");
    for (number, write) in (1..).zip(writes) {
        let ticket = statite_protocol::Ticket(number);
        store.log.submit(ticket, vec![(SESSION, write)], Default::default()).expect("the queue is empty");
        syncs.recv().expect("the store is open");
    }
    drop(store);

    let frames = |path: std::path::PathBuf| {
        let mut file = vec![0; 8 * SECTOR];
        disk.open(&path).and_then(|from| from.read_at(0, &mut file)).expect("the disk is sound");
        let bodies = file
            .chunks(SECTOR)
            .skip(1)
            .filter_map(|frame| frame[12..].get(PARITY_AND_LABEL..usize::from(frame[8])));
        let bodies: Vec<_> = bodies.collect();
        [&[0; 56], SEPARATOR, &bodies.join(SEPARATOR)].concat()
    };
    let paths = disk.list(directory).expect("the disk is sound").into_iter();
    paths.filter(|path| path.extension().is_some_and(|it| it == "log")).map(frames).collect()
}

/// The input is a base with its first hash left out. The last one is checked only after all is read.
pub fn base(data: &[u8]) {
    let Some(length) = data.get(12..).and_then(|rest| rest.first_chunk()) else { return };
    let (head, rest) = data.split_at(data.len().min(16 + u32::from_le_bytes(*length) as usize));
    let file = [head, blake3::hash(head).as_bytes(), rest].concat();
    let Ok(reader) = BaseReader::begin(&file[..]) else { return };
    let length = reader.preamble().memory_len as usize;
    reader.finish((length <= 1 << 20).then(|| vec![0; length]).as_deref_mut()).ok();
}

pub fn bases() -> Vec<Vec<u8>> {
    let mut file = base_file();
    let head = 16 + usize::from(file[12]);
    file.drain(head..head + 32);
    vec![file]
}

/// A small base with a hole in it.
pub fn base_file() -> Vec<u8> {
    let memory: Vec<u8> = (0..16 * PAGE).map(|at| u8::from(at / PAGE % 7 == 1)).collect();
    let (ledger, header) = (Bytes::from_static(b"ledger"), Bytes::from_static(b"header"));
    let memory_len = memory.len() as u64;
    let preamble = Preamble { session: SESSION, position: Position::GENESIS, ledger, header, memory_len };
    let write = || {
        let mut writer = BaseWriter::begin(Vec::new(), &preamble)?;
        writer.chunk(0, &memory)?;
        writer.finish()
    };
    write().expect("writing to memory cannot fail")
}
