//! Latencies in milliseconds, the unit of every report.

use std::time::Duration;

pub fn milliseconds(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

pub(crate) fn as_milliseconds<S: serde::Serializer>(span: &Duration, out: S) -> Result<S::Ok, S::Error> {
    out.serialize_f64(milliseconds(*span))
}
