use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use humantime::{format_duration, format_rfc3339_seconds, parse_duration};
use paddock_api::types::{Kind, Problem};
use serde_json::json;

use crate::context::{Context, Outcome};

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  xdg-open \"$(paddock web)\"

The link carries a pass, which lets its bearer look and nothing more, at any node. The page is served
over plain HTTP at a node's metrics address; on a network that you do not trust, use an SSH tunnel.")]
pub(crate) struct Web {
    /// Whose page to link to [default: any that answers]
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// How long the pass lasts. Revoking your credential ends it too
    #[arg(long, default_value = "12h", value_name = "TIME", value_parser = parse_duration)]
    expires: Duration,
}

impl Web {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        let page = client.page(self.node.as_deref())?;
        let Some(address) = page.address.and_then(|address| address.parse::<SocketAddr>().ok()) else {
            return Err(Problem::new(Kind::Failed, "no_page", format!("{} serves no page", page.node))
                .next("set `metrics` in its configuration and restart it, or choose another with --node"));
        };
        let expires = SystemTime::now().checked_add(self.expires.min(Duration::from_secs(u32::MAX.into())));
        let expires = expires.expect("that is under 140 years away");
        let url = format!("http://{address}/#{}", client.pass(expires)?);
        let expires = format_rfc3339_seconds(expires).to_string();
        context.show(&json!({ "url": url, "node": page.node, "expires": expires }), &url);
        eprintln!("for {}, this link shows the cluster to whoever has it", format_duration(self.expires));
        Ok(())
    }
}
