//! AES-256 in the XTS mode of IEEE 1619, for pages of 4 KiB. A page's number is its tweak.
//!
//! Each 16 bytes are encrypted by themselves, under a mask that depends on their place. So a page keeps its length, and
//! a torn or rotten sector spoils no other. Nothing here detects a change: the store's checksums do that.
//!
//! The cipher is the `aes` crate's. journal/encryption-at-rest.md says why the mode is not a library's too.

use std::fmt;

use aes::cipher::consts::U16;
use aes::cipher::typenum::Unsigned;
use aes::cipher::{
    Array, BlockCipherDecBackend, BlockCipherDecClosure, BlockCipherDecrypt, BlockCipherEncBackend,
    BlockCipherEncClosure, BlockCipherEncrypt, BlockSizeUser, KeyInit, ParBlocks, ParBlocksSizeUser,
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

    pub fn encrypt(&self, number: u64, page: &mut Page) {
        self.data.encrypt_with_backend(self.pass(number, page));
    }

    pub fn decrypt(&self, number: u64, page: &mut Page) {
        self.data.decrypt_with_backend(self.pass(number, page));
    }

    fn pass<'a>(&self, number: u64, page: &'a mut Page) -> Pass<'a> {
        let mut tweak = Block::from(u128::from(number).to_le_bytes());
        self.tweaks.encrypt_block(&mut tweak);
        Pass { first_mask: u128::from_le_bytes(tweak.0), page }
    }
}

impl fmt::Debug for Xts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Xts(..)")
    }
}

/// One page's way through the cipher. The library calls it from a function that is compiled for the processor's widest
/// vectors. All below is inlined there, or the masks would take longer than the cipher.
struct Pass<'a> {
    first_mask: u128,
    page: &'a mut Page,
}

impl Pass<'_> {
    #[inline(always)]
    fn run<B: ParBlocksSizeUser<BlockSize = U16>>(
        self,
        many: impl Fn(&mut ParBlocks<B>),
        one: impl Fn(&mut Block),
    ) {
        let masks = masks(self.first_mask);
        let batch_bytes = B::ParBlocksSize::USIZE * size_of::<Block>();
        let whole = PAGE_BYTES / batch_bytes * batch_bytes;
        let (batches, rest) = self.page.split_at_mut(whole);
        let (masks, last_masks) = masks.0.as_flattened().split_at(whole);
        for (bytes, masks) in batches.chunks_exact_mut(batch_bytes).zip(masks.chunks_exact(batch_bytes)) {
            xor(bytes, masks);
            let blocks = Array::slice_as_chunks_mut(bytes).0;
            many(blocks.try_into().expect("that is one batch"));
            xor(bytes, masks);
        }
        xor(rest, last_masks);
        Array::slice_as_chunks_mut(rest).0.iter_mut().for_each(one);
        xor(rest, last_masks);
    }
}

impl BlockSizeUser for Pass<'_> {
    type BlockSize = U16;
}

impl BlockCipherEncClosure for Pass<'_> {
    #[inline(always)]
    fn call<B: BlockCipherEncBackend<BlockSize = U16>>(self, aes: &B) {
        self.run::<B>(
            #[inline(always)]
            |it| aes.encrypt_par_blocks_inplace(it),
            #[inline(always)]
            |it| aes.encrypt_block_inplace(it),
        );
    }
}

impl BlockCipherDecClosure for Pass<'_> {
    #[inline(always)]
    fn call<B: BlockCipherDecBackend<BlockSize = U16>>(self, aes: &B) {
        self.run::<B>(
            #[inline(always)]
            |it| aes.decrypt_par_blocks_inplace(it),
            #[inline(always)]
            |it| aes.decrypt_block_inplace(it),
        );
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
