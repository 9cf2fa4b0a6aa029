//! A limit on how fast each gateway may ask for something.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{GatewayId, Time};

/// A token bucket for each gateway, kept as the time at which it will be full again.
#[derive(Debug, Default)]
pub struct RateLimiter {
    full_at: BTreeMap<GatewayId, Time>,
}

/// Allows `burst` requests at once, and after that one in each `gap`.
#[derive(Clone, Copy, Debug)]
pub struct RateLimit {
    pub burst: u32,
    pub gap: Duration,
}

impl RateLimiter {
    /// Takes `count` tokens if the gateway has that many, and returns whether it did.
    pub fn try_take(&mut self, now: Time, limit: RateLimit, gateway: GatewayId, count: usize) -> bool {
        if !self.full_at.contains_key(&gateway) {
            self.full_at.retain(|_, at| *at > now);
        }
        let full_at = self.full_at.entry(gateway).or_insert(now);
        let later = now.max(*full_at) + limit.gap * u32::try_from(count).unwrap_or(u32::MAX);
        let is_allowed = later <= now + limit.gap * limit.burst;
        if is_allowed {
            *full_at = later;
        }
        is_allowed
    }
}
