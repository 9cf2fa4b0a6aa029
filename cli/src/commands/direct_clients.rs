//! The option by which every command that sets up a gateway fills in its `[nbd] direct_clients`.

#[derive(clap::Args)]
pub(crate) struct DirectClients {
    /// More programs that may open a disk by its plain name, such as python3. Never name a proxy
    #[arg(long, env = "PADDOCK_DIRECT_CLIENTS", value_name = "NAMES", value_delimiter = ',')]
    direct_clients: Vec<String>,
}

impl DirectClients {
    pub(crate) fn names(&self) -> Vec<String> {
        self.direct_clients
            .iter()
            .map(|it| it.trim())
            .filter(|it| !it.is_empty())
            .map(str::to_owned)
            .collect()
    }
}
