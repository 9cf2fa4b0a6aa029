//! `paddock disk create`.

use paddock_admin_client::Client;
use paddock_admin_types::{Connection, Disk, NewDisk, Problem};
use paddock_membership::{DEFAULT_POOL, PROJECT_KEY};
use serde::Serialize;

use super::labels::NewLabels;
use crate::context::{Context, Outcome};
use crate::format::{parse_size, size};

#[derive(clap::Args)]
pub(crate) struct Create {
    name: String,
    /// Such as 512M or 50G
    #[arg(value_parser = parse_size)]
    size: u64,
    #[command(flatten)]
    labels: NewLabels,
    /// The pool that stores it [default: default]
    #[arg(long, value_name = "NAME")]
    pool: Option<String>,
    /// Succeed, and change nothing, if the disk exists with this size, pool, project and labels
    #[arg(long)]
    if_absent: bool,
}

#[derive(Serialize)]
struct Created {
    #[serde(flatten)]
    connection: Connection,
    changed: bool,
}

impl Create {
    pub(crate) fn run(self, context: &Context, client: &Client) -> Outcome {
        let new = NewDisk { name: self.name, size: self.size, labels: self.labels.into(), pool: self.pool };
        let (disk, changed) = match client.create_labelled_disk(&new) {
            Err(problem) if self.if_absent && problem.code == "disk_exists" => {
                (check_alike(client.disk(&new.name)?, &new, client.project(), problem)?, false)
            }
            created => (created?, true),
        };
        let connection = Connection::new(disk, &client.socket().display().to_string());
        let verb = if changed { "created" } else { "found" };
        let text = format!("{verb} {}, {}, at {}", new.name, size(new.size), connection.uri);
        context.show(&Created { connection, changed }, text);
        Ok(())
    }
}

/// Returns the disk if it could have been made from `wanted`, by a credential of `own_project`.
fn check_alike(disk: Disk, wanted: &NewDisk, own_project: Option<&str>, conflict: Problem) -> Outcome<Disk> {
    let wanted_project = wanted.labels.get(PROJECT_KEY).map(String::as_str).or(own_project);
    let other_project = disk.labels.get(PROJECT_KEY).filter(|it| Some(it.as_str()) != wanted_project);
    let lacking = wanted.labels.iter().find(|&(key, value)| disk.labels.get(key) != Some(value));
    let cause = match lacking {
        _ if disk.unfinished.is_some() => "it is unfinished".to_owned(),
        _ if disk.size != wanted.size => format!("it has another size, {}", size(disk.size)),
        _ if let Some(project) = other_project => format!("it is in the project {project}"),
        _ if wanted.pool.as_deref().unwrap_or(DEFAULT_POOL) != disk.pool => {
            format!("it is in the pool {}", disk.pool)
        }
        Some((key, value)) => format!("it lacks the label {key}={value}"),
        None => return Ok(disk),
    };
    Err(conflict.because(cause))
}
