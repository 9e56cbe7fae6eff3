//! Whatever is damaged, a receiver gets an error or exactly the donor's state.

use statite_membrane::PAGE;

use super::*;

const SESSION: SessionId = SessionId([1; 16]);
const ID: TransferId = TransferId(7);
const LEN: usize = 2 << 16;

#[derive(Clone, Copy, Debug)]
enum By {
    Base,
    Pages,
    Lines,
}

/// Every fifth page holds the number of turns, and the others do not change.
fn state(turns: u8) -> Base {
    let mut image = Image::blank(vec![turns; 3], LEN).unwrap();
    image.memory_mut().iter_mut().step_by(3 * PAGE + 1).for_each(|byte| *byte = 9);
    image.memory_mut().iter_mut().step_by(5 * PAGE).for_each(|byte| *byte = turns);
    Base { position: Position::GENESIS, ledger: vec![turns; 4].into(), image }
}

/// The stream that brings `believed` to the second state.
fn stream(by: By, believed: &Image) -> Vec<u8> {
    let (mut stream, later) = (Vec::new(), state(2));
    let hashes = Vec::from_iter(believed.page_hashes().into_iter().flat_map(u64::to_le_bytes));
    let changed = Lines::between(believed.memory(), later.image.memory());
    let start = hash_of_state(&state(1).image, ID);
    match by {
        By::Base => later.write(SESSION, &mut stream),
        By::Pages => send_delta_sync(SESSION, &later, &hashes, &AtomicU64::new(LEN as u64), &mut stream),
        By::Lines => send_lines(ID, SESSION, start, &later, &changed, &mut stream),
    }
    .unwrap();
    stream
}

/// Panics if it accepts anything but the second state.
fn accepts(by: By, stream: &[u8], mut image: Image) -> bool {
    let received = match by {
        By::Base => BaseReader::begin(stream).and_then(Base::read).ok().map(|base| {
            image = base.image;
            (base.position, base.ledger)
        }),
        By::Pages => receive_delta_sync(stream, SESSION, &mut image, |_| true).ok(),
        By::Lines => receive_lines(stream, ID, SESSION, &mut image, |_| true).ok(),
    };
    let Some(received) = received else { return false };
    let right = state(2);
    assert_eq!((received, image.hash()), ((right.position, right.ledger), right.image.hash()), "{by:?}");
    true
}

#[test]
fn a_stream_that_is_damaged_or_cut_short_anywhere_gives_no_wrong_state() {
    for by in [By::Base, By::Pages, By::Lines] {
        let whole = stream(by, &state(1).image);
        assert!(accepts(by, &whole, state(1).image));
        for at in 0..whole.len() {
            assert!(!accepts(by, &whole[..at], state(1).image), "{by:?}, cut at {at}");
            let mut damaged = whole.clone();
            damaged[at] ^= 1 << (at % 8);
            // Some damage to compressed zeroes is harmless.
            accepts(by, &damaged, state(1).image);
        }
    }
}

#[test]
fn a_patch_that_leaves_out_any_change_is_refused() {
    for by in [By::Pages, By::Lines] {
        for address in (0..LEN).step_by(5 * PAGE) {
            let mut believed = state(1).image;
            believed.memory_mut()[address] = 2;
            assert!(!accepts(by, &stream(by, &believed), state(1).image), "{by:?} at {address}");
        }
    }
}

#[test]
fn damage_to_the_memory_under_a_patch_is_overwritten_or_refused() {
    for by in [By::Pages, By::Lines] {
        let whole = stream(by, &state(1).image);
        for page in 0..LEN / PAGE {
            let mut image = state(1).image;
            image.memory_mut()[page * PAGE + 100] ^= 1;
            let is_overwritten = matches!(by, By::Pages) && page % 5 == 0;
            assert_eq!(accepts(by, &whole, image), is_overwritten, "{by:?}, page {page}");
        }
    }
}
