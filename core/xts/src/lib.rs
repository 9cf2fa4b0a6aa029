//! AES-256 in the XTS mode of IEEE 1619, for pages of 4 KiB. A page's number is its tweak.
//!
//! Each 16 bytes are encrypted by themselves, under a mask that depends on their place. So a page keeps its length, and
//! a torn or rotten sector spoils no other. Nothing here detects a change: the store's checksums do that.
//!
//! The cipher is the `aes` crate's. journal/encryption-at-rest.md says why the mode is not a library's too.

use std::fmt;

use aes::cipher::consts::U16;
use aes::cipher::{
    Array, BlockCipherDecBackend, BlockCipherDecClosure, BlockCipherDecrypt, BlockCipherEncBackend,
    BlockCipherEncClosure, BlockCipherEncrypt, BlockSizeUser, KeyInit, ParBlocks,
};
use aes::{Aes256, Aes256Enc, Block};

pub const PAGE_BYTES: usize = 4096;
const BLOCKS: usize = PAGE_BYTES / size_of::<Block>();

pub type Page = [u8; PAGE_BYTES];

#[derive(Clone)]
pub struct Xts {
    data: Aes256,
    tweaks: Aes256Enc,
}

impl Xts {
    pub fn new(data_key: &[u8; 32], tweak_key: &[u8; 32]) -> Self {
        Self { data: Aes256::new(data_key.into()), tweaks: Aes256Enc::new(tweak_key.into()) }
    }

    /// Appends the encrypted page. A guest's buffer is shared, and to copy it first would take a third longer.
    pub fn encrypt(&self, number: u64, page: &Page, out: &mut Vec<u8>) {
        self.data.encrypt_with_backend(Encrypting { first_mask: self.first_mask(number), page, out });
    }

    pub fn decrypt(&self, number: u64, page: &mut Page) {
        self.data.decrypt_with_backend(Decrypting { first_mask: self.first_mask(number), page });
    }

    fn first_mask(&self, number: u64) -> u128 {
        let mut tweak = Block::from(u128::from(number).to_le_bytes());
        self.tweaks.encrypt_block(&mut tweak);
        u128::from_le_bytes(tweak.0)
    }
}

impl fmt::Debug for Xts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Xts(..)")
    }
}

// The library calls these two from a function that is compiled for the processor's widest vectors. All below is inlined
// there, or the masks would take longer than the cipher. A batch is as many blocks as that processor takes at once.

struct Encrypting<'a> {
    first_mask: u128,
    page: &'a Page,
    out: &'a mut Vec<u8>,
}

struct Decrypting<'a> {
    first_mask: u128,
    page: &'a mut Page,
}

impl BlockSizeUser for Encrypting<'_> {
    type BlockSize = U16;
}

impl BlockSizeUser for Decrypting<'_> {
    type BlockSize = U16;
}

impl BlockCipherEncClosure for Encrypting<'_> {
    #[inline(always)]
    fn call<B: BlockCipherEncBackend<BlockSize = U16>>(self, aes: &B) {
        let (masks, batch_bytes) = (masks(self.first_mask), size_of::<ParBlocks<B>>());
        let (batches, masks) =
            (self.page.chunks_exact(batch_bytes), masks.0.as_flattened().chunks_exact(batch_bytes));
        let (rest, last_masks) = (batches.remainder(), masks.remainder());
        for (bytes, masks) in batches.zip(masks) {
            let mut batch = ParBlocks::<B>::default();
            for ((masked, byte), mask) in
                Array::slice_as_flattened_mut(&mut batch).iter_mut().zip(bytes).zip(masks)
            {
                *masked = byte ^ mask;
            }
            aes.encrypt_par_blocks_inplace(&mut batch);
            self.out
                .extend(Array::slice_as_flattened(&batch).iter().zip(masks).map(|(byte, mask)| byte ^ mask));
        }
        for (&bytes, mask) in rest.as_chunks().0.iter().zip(last_masks.as_chunks::<16>().0) {
            let mut block = Block::from(bytes);
            xor(&mut block, mask);
            aes.encrypt_block_inplace(&mut block);
            xor(&mut block, mask);
            self.out.extend_from_slice(&block);
        }
    }
}

impl BlockCipherDecClosure for Decrypting<'_> {
    #[inline(always)]
    fn call<B: BlockCipherDecBackend<BlockSize = U16>>(self, aes: &B) {
        let (masks, batch_bytes) = (masks(self.first_mask), size_of::<ParBlocks<B>>());
        let (batches, rest) = self.page.split_at_mut(PAGE_BYTES / batch_bytes * batch_bytes);
        let masks = masks.0.as_flattened().chunks_exact(batch_bytes);
        let last_masks = masks.remainder();
        for (bytes, masks) in batches.chunks_exact_mut(batch_bytes).zip(masks) {
            xor(bytes, masks);
            aes.decrypt_par_blocks_inplace(
                Array::slice_as_chunks_mut(bytes).0.try_into().expect("it is a batch"),
            );
            xor(bytes, masks);
        }
        xor(rest, last_masks);
        for block in Array::slice_as_chunks_mut(rest).0 {
            aes.decrypt_block_inplace(block);
        }
        xor(rest, last_masks);
    }
}

#[repr(align(64))]
struct Masks([[u8; 8]; 2 * BLOCKS]);

/// Block n has the first mask times xⁿ, modulo x¹²⁸ + x⁷ + x² + x + 1.
#[inline(always)]
fn masks(first: u128) -> Masks {
    let mut masks = Masks([[0; 8]; 2 * BLOCKS]);
    let mut base = first;
    for quarter in masks.0.as_chunks_mut::<128>().0 {
        // No mask depends on its neighbour, and the halves are apart, so that the compiler can use vectors.
        let (low, high) = halves(base);
        for (shift, mask) in quarter.as_chunks_mut::<2>().0.iter_mut().enumerate() {
            let (carried, overflow) = (low >> 1 >> (63 - shift), reduce(high >> 1 >> (63 - shift)));
            *mask = [low << shift ^ overflow.0, high << shift ^ carried ^ overflow.1].map(u64::to_le_bytes);
        }
        let overflow = reduce(high);
        base = u128::from(low ^ overflow.1) << 64 | u128::from(overflow.0);
    }
    masks
}

/// The low and the high half of what these bits come to when they are shifted out at the top.
#[inline(always)]
fn reduce(bits: u64) -> (u64, u64) {
    (bits ^ bits << 1 ^ bits << 2 ^ bits << 7, bits >> 63 ^ bits >> 62 ^ bits >> 57)
}

#[inline(always)]
#[expect(clippy::cast_possible_truncation, reason = "it takes the low half")]
fn halves(number: u128) -> (u64, u64) {
    (number as u64, (number >> 64) as u64)
}

#[inline(always)]
fn xor(bytes: &mut [u8], masks: &[u8]) {
    for (byte, mask) in bytes.iter_mut().zip(masks) {
        *byte ^= mask;
    }
}
