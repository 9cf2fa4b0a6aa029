//! Compares the mode with NIST's vectors, and with OpenSSL.

use paddock_xts::{PAGE_BYTES, Page, Xts};
use sha2::{Digest, Sha256};

fn with_key(key: &[u8]) -> Xts {
    Xts::new(key[..32].try_into().unwrap(), key[32..].try_into().unwrap())
}

fn encrypted(xts: &Xts, number: u64, page: &Page) -> Page {
    let mut out = Vec::new();
    xts.encrypt(number, page, &mut out);
    out.try_into().unwrap()
}

/// The vectors have two or three blocks. No block depends on a later one, so they are the start of a page.
#[test]
fn the_start_of_a_page_is_as_in_nists_vectors() {
    let vectors = Vec::from_iter(include_str!("nist.txt").lines().filter(|line| !line.starts_with('#')));
    assert!(vectors.len() >= 30);
    for vector in vectors {
        let [key, number, plain, cipher] = Vec::from_iter(vector.split(' '))[..] else { panic!("{vector}") };
        let [key, plain, cipher] = [key, plain, cipher].map(|text| hex::decode(text).unwrap());
        let (xts, number, mut page) = (with_key(&key), number.parse().unwrap(), [0; PAGE_BYTES]);
        page[..plain.len()].copy_from_slice(&plain);
        page = encrypted(&xts, number, &page);
        assert_eq!(page[..cipher.len()], cipher);
        xts.decrypt(number, &mut page);
        assert_eq!(page[..plain.len()], plain);
    }
}

/// The digest is that of the same pages from OpenSSL 4.0.0, through Python's `cryptography`.
#[test]
fn a_thousand_whole_pages_are_as_openssl_encrypts_them() {
    let xts = with_key(&Vec::from_iter(0..64));
    let plain: Page = Vec::from_iter((0..251).cycle().take(PAGE_BYTES)).try_into().unwrap();
    let mut digest = Sha256::new();
    for number in (0..1000_u64).map(|it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15)) {
        let mut page = encrypted(&xts, number, &plain);
        digest.update(page);
        xts.decrypt(number, &mut page);
        assert_eq!(page, plain);
    }
    assert_eq!(
        hex::encode(digest.finalize()),
        "a6b9c293114d8c36fa87e0961785715fb1163522ebff9eb72a7dcfb4a4c3b0b4"
    );
}
