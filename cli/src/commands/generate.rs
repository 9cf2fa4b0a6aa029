//! `paddock generate`: documents that are derived from the definitions of the commands and the API, and so
//! cannot drift from them.

use std::fs;
use std::path::PathBuf;

use clap_complete::Shell;
use serde_json::json;

use crate::context::{Context, Outcome, failed, print_json};
use crate::definition;

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock generate completions bash > /etc/bash_completion.d/paddock
  paddock generate man /usr/local/share/man/man1")]
pub(crate) enum Command {
    /// Print completions for a shell
    Completions { shell: Shell },
    /// Write a man page for every command
    Man { folder: PathBuf },
    /// Print the OpenAPI description of the admin API
    Openapi,
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        match self {
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut definition(), "paddock", &mut script);
                let script = String::from_utf8_lossy(&script);
                context.show(&json!({ "script": script }), &script);
            }
            Self::Man { folder } => {
                let written = fs::create_dir_all(&folder)
                    .and_then(|()| clap_mangen::generate_to(definition(), &folder));
                written.map_err(failed("cannot_write"))?;
                context.show(
                    &json!({ "folder": folder }),
                    format!("wrote the man pages to {}", folder.display()),
                );
            }
            Self::Openapi => print_json(&paddock_admin_server::description()),
        }
        Ok(())
    }
}
