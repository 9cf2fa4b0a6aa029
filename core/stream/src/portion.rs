//! Decides how much to offer a socket in one write.
//!
//! All that is offered must first be checked against its [`Cover`](crate::Cover), and what the socket leaves is checked
//! again next time. So a write offers about as much as the last one has taken.

/// What TLS takes at a time.
const LEAST_BYTES: usize = 64 << 10;
const MOST_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Portion(usize);

impl Default for Portion {
    fn default() -> Self {
        Self(LEAST_BYTES)
    }
}

impl Portion {
    pub fn bytes(self) -> usize {
        self.0
    }

    /// A socket that was full, or that took all of less than a portion, has shown nothing of its size.
    pub fn learn(&mut self, offered: usize, taken: usize) {
        if taken == self.0 {
            self.0 = (2 * taken).min(MOST_BYTES);
        } else if 0 < taken && taken < offered {
            self.0 = taken.max(LEAST_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deep_queue_is_checked_less_than_twice_and_sent_in_few_writes_whatever_the_socket_takes() {
        const QUEUED: usize = 256 << 20;
        for socket_bytes in [64 << 10, 425_984, 8 << 20] {
            let (mut portion, mut left, mut checked, mut writes) = (Portion::default(), QUEUED, 0, 0);
            while left > 0 {
                let offered = portion.bytes().min(left);
                let taken = offered.min(socket_bytes);
                portion.learn(offered, taken);
                (left, checked, writes) = (left - taken, checked + offered, writes + 1);
            }
            assert!(checked < 2 * QUEUED, "{checked} bytes for a socket of {socket_bytes}");
            assert!(writes < QUEUED / socket_bytes.min(MOST_BYTES) + 10, "{writes} writes of {socket_bytes}");
        }
    }
}
