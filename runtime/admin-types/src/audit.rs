//! The audit log.

super::json! {
    pub struct AuditLog {
        /// Oldest first.
        pub entries: Vec<AuditEntry>,
        /// How many of the entries that were searched are on no running node.
        pub missing: usize,
    }

    /// One command.
    pub struct AuditEntry {
        /// Consecutive, from 1.
        pub number: u64,
        /// In seconds since 1970, by the clock of the node that took the command. It is 0 for a command that the cluster
        /// gave itself.
        pub time: u64,
        /// The role and the name of the credential that was used.
        pub who: String,
        /// The command, much as it would be typed.
        pub command: String,
        /// `ok`, or `refused: ` and the reason.
        pub outcome: String,
    }
}

/// Which entries of the audit log to show.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AuditFilter {
    /// Only those that have each of these words in `who`, `command` or `outcome`, in any case.
    pub about: Option<String>,
    /// Only those with a higher number.
    pub after: Option<u64>,
    /// Only this many, from the end.
    pub last: Option<usize>,
}
