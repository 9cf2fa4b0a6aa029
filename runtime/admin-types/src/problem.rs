//! The one form in which the API and the command line report a failure.

use std::fmt;

super::json! {
    /// What was refused, why, and what to do next.
    pub struct Problem {
        pub kind: Kind,
        /// A stable name for this particular refusal.
        pub code: String,
        pub message: String,
        pub cause: Option<String>,
        pub next: Option<String>,
    }

    /// Decides the HTTP status and the command's exit code.
    #[derive(Copy)]
    pub enum Kind {
        Failed,
        /// The request is wrong, whatever the state of the cluster.
        Invalid,
        /// Carrying the request out would put data or availability at risk.
        Unsafe,
        /// No node that has a quorum answered. A change may or may not have been made.
        Unreachable,
        NotFound,
        /// What the request names exists already, or is in use.
        Conflict,
        TimedOut,
    }
}

impl Problem {
    pub fn new(kind: Kind, code: &str, message: impl fmt::Display) -> Self {
        Self { kind, code: code.to_owned(), message: message.to_string(), cause: None, next: None }
    }

    #[must_use]
    pub fn because(self, cause: impl fmt::Display) -> Self {
        Self { cause: Some(cause.to_string()), ..self }
    }

    #[must_use]
    pub fn next(self, step: impl fmt::Display) -> Self {
        Self { next: Some(step.to_string()), ..self }
    }

    /// Turns the reason why a change got no answer into the statement that it may or may not have been made.
    #[must_use]
    pub fn with_unknown_outcome(self) -> Self {
        const CODE: &str = "outcome_unknown";
        if self.code == CODE {
            return self;
        }
        Self::new(self.kind, CODE, "it is unknown whether the command has taken effect, or still will")
            .because(self.cause.map_or(self.message.clone(), |cause| format!("{}: {cause}", self.message)))
            .next("paddock status; once there is a quorum, look whether it did")
    }

    pub fn no_such_node(name: &str) -> Self {
        Self::new(Kind::NotFound, "no_such_node", format!("there is no node named {name}"))
            .next("paddock node list")
    }

    pub fn no_such_drive(name: &str) -> Self {
        Self::new(Kind::NotFound, "no_such_drive", format!("there is no drive named {name}"))
            .next("paddock drive list")
    }

    /// Converts an error by splitting its text. Paddock's errors end with optional lines that begin with
    /// `cause:` and `next:`, and those become the fields of the same names.
    pub fn from_error(kind: Kind, code: &str, error: &dyn fmt::Display) -> Self {
        let text = error.to_string();
        let split = |text: &str, label| match text.split_once(label) {
            Some((before, after)) => (before.to_owned(), Some(after.trim().to_owned())),
            None => (text.to_owned(), None),
        };
        let (text, next) = split(&text, "\n  next:");
        let (message, cause) = split(&text, "\n  cause:");
        Self { kind, code: code.to_owned(), message, cause, next }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)?;
        if let Some(cause) = &self.cause {
            write!(f, "\n  cause: {cause}")?;
        }
        if let Some(next) = &self.next {
            write!(f, "\n  next:  {next}")?;
        }
        Ok(())
    }
}

impl std::error::Error for Problem {}
