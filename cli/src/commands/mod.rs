//! One module for each family of commands. Each holds its arguments, its help and its output.

mod attachment;
mod audit;
mod backup;
mod credential;
mod dev;
mod direct_clients;
mod disk;
mod disk_creation;
mod drive;
mod gateway;
mod generate;
mod host;
mod images;
mod inspect;
mod labels;
mod last_resorts;
mod maintenance;
mod map;
mod mirror;
mod node;
mod pool;
mod project;
mod recovery;
mod scrub;
mod snapshot_batches;
mod snapshots;
mod status;
mod support_bundle;
mod top;
mod trash;
mod upgrade;
mod verify;
mod web;

use crate::context::{Context, Outcome};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Show the cluster's health, and what needs attention
    Status(status::Show),
    /// Wait until every node is up and every slot has three good copies in place
    Wait(status::Wait),
    /// Show the busiest disks and the slowest drives
    Top(top::Top),
    /// Show the cluster in a browser: print a link to its web page
    Web(web::Web),
    /// Create, attach, snapshot, clone and remove disks
    #[command(subcommand)]
    Disk(disk::Command),
    /// List, restore and purge removed disks
    #[command(subcommand)]
    Trash(trash::Command),
    /// Back disks up to S3 or a folder, by policy or at once, and restore them
    Backup(backup::Args),
    /// Keep disks at a second cluster, and let that take over
    Mirror(mirror::Args),
    /// Issue and remove the tokens with which clients use disks
    #[command(subcommand)]
    Attachment(attachment::Command),
    /// Run, list, add, drain and remove storage nodes
    #[command(subcommand)]
    Node(node::Command),
    /// List, add, remove and replace the drives of running nodes
    #[command(subcommand)]
    Drive(drive::Command),
    /// Run, list and evict gateways, which serve disks to the VMs on their hosts
    #[command(subcommand)]
    Gateway(gateway::Command),
    /// Stop and reboot nodes safely, in waves
    #[command(subcommand)]
    Maintenance(maintenance::Command),
    /// Watch, pause and cap recovery, and set the grace period before it
    #[command(subcommand)]
    Recovery(recovery::Command),
    /// Check every stored block, and repair damaged ones from a good copy
    Scrub(scrub::Args),
    /// List the epochs that one node has recorded
    Epochs(status::Epochs),
    /// List the commands that the cluster was given: when, by whom, and how each ended
    Audit(audit::Args),
    /// Write status, settings and every node's log into one archive
    SupportBundle(support_bundle::Args),
    /// Read stopped nodes' stores, and count the copies of a block
    Inspect(inspect::Args),
    /// Load any NBD export and check every answer
    Verify(paddock_load::verify::Args),
    /// Make a new cluster, with this host as its first node
    Init(host::Init),
    /// Set this host up as a node, gateway or admin of a cluster, with a token
    #[command(subcommand)]
    Join(host::Join),
    /// Convert a stopped node's data from the formats of release 0.1.0
    Upgrade(upgrade::Args),
    /// Make, list and withdraw tokens, with which hosts join
    #[command(subcommand)]
    Token(credential::TokenCommand),
    /// List, renew and revoke credentials
    #[command(subcommand)]
    Credential(credential::Command),
    /// List, create and remove pools, which keep fast and slow nodes apart
    #[command(subcommand)]
    Pool(pool::Command),
    /// List projects, and set their quotas
    #[command(subcommand)]
    Project(project::Command),
    /// Run a whole cluster on this machine, and break it at will
    #[command(subcommand)]
    Dev(dev::Command),
    /// Last resort: let restarted voters vote without proof that their logs are current
    ForceQuorum(last_resorts::ForceQuorum),
    /// Last resort: give up on data that has too few copies left
    AcceptLoss(last_resorts::AcceptLoss),
    /// Print shell completions, man pages or the API's description
    #[command(subcommand)]
    Generate(generate::Command),
    #[command(hide = true)]
    Prepare(host::Prepare),
    #[command(hide = true)]
    UnitSettings(host::UnitSettings),
    #[command(hide = true)]
    IsDrive(host::IsDrive),
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        match self {
            Self::Status(command) => command.run(context),
            Self::Wait(command) => command.run(context),
            Self::Top(command) => command.run(context),
            Self::Web(command) => command.run(context),
            Self::Disk(command) => command.run(context),
            Self::Trash(command) => command.run(context),
            Self::Backup(command) => command.run(context),
            Self::Mirror(command) => command.run(context),
            Self::Attachment(command) => command.run(context),
            Self::Node(command) => command.run(context),
            Self::Drive(command) => command.run(context),
            Self::Gateway(command) => command.run(context),
            Self::Maintenance(command) => command.run(context),
            Self::Recovery(command) => command.run(context),
            Self::Scrub(command) => command.run(context),
            Self::Inspect(command) => command.run(context),
            Self::Audit(command) => command.run(context),
            Self::SupportBundle(command) => command.run(context),
            Self::Epochs(command) => command.run(context),
            Self::Verify(arguments) => verify::run(&arguments, context),
            Self::Init(command) => command.run(context),
            Self::Join(command) => command.run(context),
            Self::Upgrade(command) => command.run(context),
            Self::Token(command) => command.run(context),
            Self::Credential(command) => command.run(context),
            Self::Pool(command) => command.run(context),
            Self::Project(command) => command.run(context),
            Self::Dev(command) => command.run(context),
            Self::ForceQuorum(command) => command.run(context),
            Self::AcceptLoss(command) => command.run(context),
            Self::Prepare(command) => command.run(),
            Self::IsDrive(command) => command.run(),
            Self::UnitSettings(command) => command.run(),
            Self::Generate(command) => command.run(context),
        }
    }
}
