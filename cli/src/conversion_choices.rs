//! The options that `paddock upgrade` and `paddock dev upgrade` pass on to `paddock-upgrade`.

#[derive(clap::Args)]
pub(crate) struct Choices {
    /// Do not wait for these nodes, which are dead or cannot be converted. Give this on all others
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    pub(crate) without: Vec<String>,
    /// Count the pages that the drive cannot read as damaged, for the other replicas to repair
    #[arg(long)]
    pub(crate) give_up_unreadable: bool,
}
