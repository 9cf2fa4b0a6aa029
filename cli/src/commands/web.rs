//! `paddock web`: prints a link to the web page, and relays the page if the cluster is on other machines.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use humantime::{format_duration, format_rfc3339_seconds};
use paddock_admin_client::Client;
use paddock_admin_types::{Kind, Problem};
use paddock_web::Relay;
use serde_json::json;

use crate::context::{Context, Outcome, failed};
use crate::format::parse_time;

/// Caps `--expires`, so that adding it to the present time cannot overflow.
const MAX_LIFETIME: Duration = Duration::from_secs(u32::MAX as u64);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  paddock web              Relay the page to this machine, until Ctrl-C
  paddock web --node n1    A link to one node's own page, through an SSH tunnel

The link carries a web token, which lets its bearer look and nothing more. Nothing crosses the
network unencrypted. A cluster on this machine needs no relay, so there the command ends
at once.")]
pub(crate) struct Web {
    /// Link to this node's own page, and relay nothing
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// Relay on this port of 127.0.0.1 [default: any that is free]
    #[arg(long, conflicts_with = "node")]
    port: Option<u16>,
    /// How long the link lasts. Revoking your credential ends it too
    #[arg(long, default_value = "12h", value_name = "TIME", value_parser = parse_time)]
    expires: Duration,
}

impl Web {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        if self.node.is_some() || (self.port.is_none() && client.is_local()) {
            self.link(context, &client)
        } else {
            self.relay(context, client)
        }
    }

    fn link(&self, context: &Context, client: &Client) -> Outcome {
        let page = client.page(self.node.as_deref())?;
        let Some(address) = page.address.and_then(|address| address.parse::<SocketAddr>().ok()) else {
            return Err(Problem::new(Kind::Failed, "no_page", format!("{} serves no page", page.node))
                .next("set `metrics` in its configuration and restart it, or relay the page with --port 0"));
        };
        let is_direct = client.is_local() && address.ip().is_loopback();
        let site = if is_direct { address.to_string() } else { format!("localhost:{}", address.port()) };
        self.show(context, &format!("http://{site}/#{}", client.web_token(self.end())?), &page.node);
        remark!("for {}, this link shows the cluster to whoever has it", format_duration(self.expires));
        if !is_direct {
            remark!("  next:  where your browser is, ssh -N -L {}:{address} {}", address.port(), page.node);
        }
        Ok(())
    }

    fn relay(&self, context: &Context, client: Client) -> Outcome {
        let node = client.page(None)?.node;
        let relay = Relay::bind(move |path| client.page_data(path), self.port.unwrap_or_default()).map_err(
            |error| failed("cannot_listen")(format!("cannot listen: {error}")).next("choose another --port"),
        )?;
        self.show(context, &relay.link(), &node);
        let address = relay.address();
        remark!(
            "relaying the page for {}, or until Ctrl-C\n  \
             next:  open the link; if your browser is elsewhere, first ssh -N -L {}:{address} to this host",
            format_duration(self.expires),
            address.port()
        );
        relay.serve_for(self.expires.min(MAX_LIFETIME));
        Ok(())
    }

    fn show(&self, context: &Context, url: &str, node: &str) {
        let expires = format_rfc3339_seconds(self.end()).to_string();
        context.show(&json!({ "url": url, "node": node, "expires": expires }), url);
    }

    fn end(&self) -> SystemTime {
        SystemTime::now() + self.expires.min(MAX_LIFETIME)
    }
}
