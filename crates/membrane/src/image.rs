//! An image is an app's whole state between two turns: the same bytes on any processor and any engine.

use std::io;

use xxhash_rust::xxh3::xxh3_64;

use crate::region::{ADDRESS_SPACE, Region, WASM_PAGE, release};

/// The unit in which memory is tracked, compared and shipped, whatever the processor's own page size.
pub const PAGE: usize = 4096;

/// Linear memory, and a small header that holds everything else and means something only to this crate.
pub struct Image {
    pub(crate) header: Vec<u8>,
    pub(crate) memory: Region,
}

#[derive(Debug, thiserror::Error)]
pub enum ImageError {
    #[error("{0} bytes is not a possible size for an app's memory; fetch the base again")]
    MemorySize(usize),
    #[error("the image's header is damaged or from another version; fetch the base again")]
    Header,
    #[error("the image belongs to another app; fetch the base again")]
    OtherApp,
    #[error("a turn failed part-way, so this copy's state cannot be used; take it from another copy")]
    TurnFailed,
    #[error("this host cannot provide memory for the app: {0}")]
    Map(#[from] io::Error),
    #[error("this host cannot instantiate the app: {0}")]
    Instantiate(String),
}

impl Image {
    /// No valid header is longer.
    pub const MAX_HEADER_BYTES: usize = 256 << 10;

    /// An image whose memory is all zeroes, to be filled as pages arrive. Untouched pages cost nothing.
    pub fn blank(header: Vec<u8>, memory_len: usize) -> Result<Self, ImageError> {
        check_shape(&header, memory_len)?;
        Ok(Self { header, memory: Region::new(memory_len)? })
    }

    /// The same, but its memory may hold another session's bytes, which is much cheaper than touching fresh pages.
    /// Every page that is not all zeroes must be overwritten before the image is used, even if it looks right: until
    /// then the kernel may zero it.
    pub fn to_overwrite(header: Vec<u8>, memory_len: usize) -> Result<Self, ImageError> {
        check_shape(&header, memory_len)?;
        let mut memory = release::reuse(memory_len)?;
        memory.resize(memory_len)?;
        Ok(Self { header, memory })
    }

    /// Prepares to become a later image of the same session: what remains is to overwrite the pages
    /// that differ. Pages that are added are zeroes.
    pub fn reshape(&mut self, header: Vec<u8>, memory_len: usize) -> Result<(), ImageError> {
        check_shape(&header, memory_len)?;
        self.memory.resize(memory_len)?;
        self.header = header;
        Ok(())
    }

    pub fn header(&self) -> &[u8] {
        &self.header
    }

    /// A whole number of [`PAGE`]s.
    pub fn memory(&self) -> &[u8] {
        &self.memory
    }

    pub fn memory_mut(&mut self) -> &mut [u8] {
        &mut self.memory
    }

    pub fn page_hashes(&self) -> Vec<u64> {
        self.memory.chunks_exact(PAGE).inspect(|_| statite_sys::give_way()).map(page_hash).collect()
    }

    /// The BLAKE3 hash of the whole state.
    pub fn hash(&self) -> [u8; 32] {
        let header_len = (self.header.len() as u64).to_le_bytes();
        blake3::Hasher::new().update(&header_len).update(&self.header).update(&self.memory).finalize().into()
    }
}

impl std::fmt::Debug for Image {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Image of {} pages", self.memory.len() / PAGE)
    }
}

/// Tells two versions of a page apart. It is fast, and no defence against an adversary.
pub fn page_hash(page: &[u8]) -> u64 {
    xxh3_64(page)
}

fn check_shape(header: &[u8], memory_len: usize) -> Result<(), ImageError> {
    if header.len() > Image::MAX_HEADER_BYTES {
        Err(ImageError::Header)
    } else if memory_len > ADDRESS_SPACE || !memory_len.is_multiple_of(WASM_PAGE) {
        Err(ImageError::MemorySize(memory_len))
    } else {
        Ok(())
    }
}
