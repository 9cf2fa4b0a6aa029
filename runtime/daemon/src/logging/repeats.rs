//! Limits how often one statement logs. A client that is refused in a loop would otherwise fill the host's journal, whose
//! own limit then drops the process's other lines too.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tracing::callsite::Identifier;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::layer::Context;

const WINDOW: Duration = Duration::from_secs(10);
const MAX_LINES_PER_WINDOW: u32 = 100;

#[derive(Clone, Default)]
pub(super) struct Repeats(Arc<Mutex<HashMap<Identifier, Statement>>>);

struct Statement {
    window_end: Instant,
    lines: u32,
    left_out: Option<LeftOut>,
}

pub(super) struct LeftOut {
    pub(super) lines: u64,
    /// The message of the first of them.
    pub(super) example: String,
}

impl Repeats {
    /// What has been left out in windows that have ended.
    pub(super) fn take_left_out(&self, now: Instant) -> Vec<LeftOut> {
        let mut statements = self.lock();
        statements.extract_if(|_, it| it.window_end <= now).filter_map(|(_, it)| it.left_out).collect()
    }

    fn admits(&self, now: Instant, event: &Event<'_>) -> bool {
        let mut statements = self.lock();
        let fresh = Statement { window_end: now, lines: 0, left_out: None };
        let statement = statements.entry(event.metadata().callsite()).or_insert(fresh);
        if statement.window_end <= now {
            (statement.window_end, statement.lines) = (now + WINDOW, 0);
        }
        if statement.lines < MAX_LINES_PER_WINDOW {
            statement.lines += 1;
            return true;
        }
        statement.left_out.get_or_insert_with(|| LeftOut { lines: 0, example: message_of(event) }).lines += 1;
        false
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Identifier, Statement>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl<S: Subscriber> Layer<S> for Repeats {
    /// Whoever asks for debugging wants every line.
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        *event.metadata().level() > Level::INFO || self.admits(Instant::now(), event)
    }
}

fn message_of(event: &Event<'_>) -> String {
    let mut message = String::new();
    event.record(&mut |field: &Field, value: &dyn Debug| {
        if field.name() == "message" {
            message = format!("{value:?}");
        }
    });
    message
}

#[cfg(test)]
mod tests {
    use tracing_subscriber::layer::SubscriberExt;

    use super::*;

    #[test]
    fn a_flood_of_one_statement_is_cut_short_and_counted_and_hides_no_other() {
        let repeats = Repeats::default();

        tracing::subscriber::with_default(tracing_subscriber::registry().with(repeats.clone()), || {
            for number in 0..250 {
                tracing::info!("refused client {number}");
                tracing::debug!("a detail");
            }
            tracing::warn!("something else");
        });

        let left_out = repeats.take_left_out(Instant::now() + WINDOW);
        let left_out = Vec::from_iter(left_out.iter().map(|it| (it.lines, it.example.as_str())));
        assert_eq!(left_out, [(150, "refused client 100")]);
    }
}
