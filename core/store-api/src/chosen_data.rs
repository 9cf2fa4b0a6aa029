//! Data that a guest may choose in order to deceive a checksum. Simulated guests write nothing else.

/// The polynomial of CRC-32C, with its bits reflected.
const POLYNOMIAL: u32 = 0x82f6_3b78;

/// The payload, followed by its remainder under the polynomial of CRC-32C.
///
/// All pages that consist of such words and of zeroes have the same CRC-32C, and so has any mixture of their
/// sectors. A store that relied on that checksum would take each of them for any other.
pub fn crc_neutral_word(payload: [u8; 12]) -> [u8; 16] {
    let mut word = [0; 16];
    word[..12].copy_from_slice(&payload);
    word[12..].copy_from_slice(&remainder(0, &payload).to_le_bytes());
    word
}

fn remainder(mut state: u32, bytes: &[u8]) -> u32 {
    for &byte in bytes {
        state ^= u32::from(byte);
        for _ in 0..8 {
            state = (state >> 1) ^ ((state & 1) * POLYNOMIAL);
        }
    }
    state
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chosen_data_has_the_crc_of_zeroes() {
        let crc = |bytes: &[u8]| !remainder(!0, bytes);
        assert_eq!(crc(b"123456789"), 0xe306_9283, "this is CRC-32C");
        let chosen = [crc_neutral_word(*b"Alice's data"), [0; 16], crc_neutral_word(*b"and Bob's...")];
        assert_eq!(crc(chosen.as_flattened()), crc(&[0; 48]));
    }
}
