//! Compares two versions of a piece of a file page by page, without bringing them together. No I/O.

/// PostgreSQL's block size. Files of other kinds are cut up in the same way.
pub const PAGE_BYTES: usize = 8192;

/// A page begins with its LSN and its checksum. They are sent rather than compared: members that
/// each set the same hint bits on a page, or freeze it, differ only there.
const HEAD_BYTES: usize = 10;

/// In a patch each page is one of these bytes, followed by its head, by nothing, or by all of it.
const SAME: u8 = 0;
const ZEROS: u8 = 1;
const WHOLE: u8 = 2;

/// Cryptographic, because clients choose what is in a page.
pub type Digest = [u8; 16];

fn digest(page: &[u8]) -> Digest {
    let mut digest = Digest::default();
    let body = page.get(HEAD_BYTES..).unwrap_or_default();
    blake3::Hasher::new().update(body).finalize_xof().fill(&mut digest);
    digest
}

pub fn digests(old: &[u8]) -> Vec<Digest> {
    old.chunks(PAGE_BYTES).map(digest).collect()
}

/// What makes `new` out of the piece that has the digests `old`.
pub fn patch(new: &[u8], old: &[Digest]) -> Vec<u8> {
    let mut patch = Vec::with_capacity(new.len() + new.len().div_ceil(PAGE_BYTES));
    for (number, page) in new.chunks(PAGE_BYTES).enumerate() {
        let (kind, sent_bytes) = if page.iter().all(|&byte| byte == 0) {
            (ZEROS, 0)
        } else if old.get(number).is_some_and(|old| *old == digest(page)) {
            (SAME, page.len().min(HEAD_BYTES))
        } else {
            (WHOLE, page.len())
        };
        patch.push(kind);
        patch.extend_from_slice(&page[..sent_bytes]);
    }
    patch
}

/// The new piece, which has `len` bytes. `None` if the patch is malformed.
pub fn apply(old: &[u8], mut patch: &[u8], len: usize) -> Option<Vec<u8>> {
    let mut new = vec![0; len];
    let mut old_pages = old.chunks(PAGE_BYTES);
    for page in new.chunks_mut(PAGE_BYTES) {
        let old_page = old_pages.next();
        let sent_bytes = match *patch.split_off_first()? {
            ZEROS => 0,
            WHOLE => page.len(),
            SAME if page.len() <= HEAD_BYTES => page.len(),
            SAME => {
                page.copy_from_slice(old_page.filter(|old| old.len() == page.len())?);
                HEAD_BYTES
            }
            _ => return None,
        };
        page[..sent_bytes].copy_from_slice(patch.split_off(..sent_bytes)?);
    }
    patch.is_empty().then_some(new)
}

/// Whether a page of a relation fails its checksum. Nothing in its header excuses it, since the
/// damage may be there.
pub fn is_corrupt(page: &[u8; PAGE_BYTES], block: u32) -> bool {
    checksum(*page, block).to_ne_bytes() != page[8..10] && *page != [0; PAGE_BYTES]
}

/// PostgreSQL's page checksum, as `storage/checksum_impl.h` defines it: 32 interleaved FNV-1a sums.
fn checksum(mut page: [u8; PAGE_BYTES], block: u32) -> u16 {
    #[rustfmt::skip]
    let mut sums: [u32; 32] = [
        0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
        0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
        0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
        0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
    ];
    page[8..10].fill(0);
    for row in page.as_chunks::<128>().0.iter().chain(&[[0; 128]; 2]) {
        for (sum, word) in sums.iter_mut().zip(row.as_chunks().0) {
            let mixed = *sum ^ u32::from_ne_bytes(*word);
            *sum = mixed.wrapping_mul(16_777_619) ^ (mixed >> 17);
        }
    }
    (sums.iter().fold(block, |all, sum| all ^ sum) % 65535 + 1) as u16
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_patch_makes_the_new_piece_out_of_any_old_one() {
        let mut rng = StdRng::seed_from_u64(1);
        let lens = [0, 1, HEAD_BYTES, HEAD_BYTES + 1, PAGE_BYTES, PAGE_BYTES + 3, 3 * PAGE_BYTES];
        for _ in 0..500 {
            let fill = rng.random_range(0..2);
            let [old, new] = [(); 2].map(|()| {
                let mut piece = vec![fill; *lens.choose(&mut rng).unwrap()];
                let at = *[0, HEAD_BYTES - 1, HEAD_BYTES, PAGE_BYTES + 2].choose(&mut rng).unwrap();
                piece.get_mut(at).into_iter().for_each(|byte| *byte = rng.random_range(0..3));
                piece
            });
            assert_eq!(apply(&old, &patch(&new, &digests(&old)), new.len()), Some(new));
        }
    }

    #[test]
    fn damage_to_a_pages_header_does_not_excuse_it() {
        let mut page = [7; PAGE_BYTES];
        let sum = checksum(page, 3);
        page[8..10].copy_from_slice(&sum.to_ne_bytes());
        assert!(!is_corrupt(&page, 3) && !is_corrupt(&[0; PAGE_BYTES], 3));
        // An LSN from the far future, and the mark of a page that was never used.
        for (place, byte) in [(0..8, 0xff), (14..16, 0)] {
            let mut damaged = page;
            damaged[place].fill(byte);
            assert!(is_corrupt(&damaged, 3));
        }
    }

    #[test]
    fn a_page_with_only_another_lsn_is_not_sent() {
        let (old, mut new) = (vec![7; PAGE_BYTES], vec![7; PAGE_BYTES]);
        new[..HEAD_BYTES].fill(9);
        assert_eq!(patch(&new, &digests(&old)).len(), 1 + HEAD_BYTES);
    }
}
