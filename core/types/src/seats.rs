//! How many seats a slot has.

/// The number of a slot's seats, and so of the copies of each block.
pub const SEATS: usize = 3;

/// One value for each seat of a slot, in the order of the seats.
pub type Seats<T> = [T; SEATS];
