//! Serves the page on an admin's own machine, and fetches what it shows over mutual TLS.
//!
//! A browser trusts no certificate of the cluster's, but it does trust loopback.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::request::Parts;
use http::{Method, Request};
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use paddock_admin_types::{Kind, Problem};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::responses::{self, Content, JSON, bad_web_token, unavailable};

const MAX_CONNECTIONS: usize = 64;
const CONNECTION_LIMIT: Duration = Duration::from_secs(5);

pub struct Relay {
    runtime: Runtime,
    listener: TcpListener,
    address: SocketAddr,
    desk: Arc<Desk>,
}

struct Desk {
    fetch_overview: Box<dyn Fn() -> Result<Bytes, Problem> + Send + Sync>,
    /// Keeps out the machine's other users, and other sites in the same browser.
    token: u128,
}

impl Relay {
    /// Port 0 is any that is free.
    pub fn bind(
        fetch_overview: impl Fn() -> Result<Bytes, Problem> + Send + Sync + 'static,
        port: u16,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, port)))?;
        let (address, desk) = (
            listener.local_addr()?,
            Arc::new(Desk { fetch_overview: Box::new(fetch_overview), token: rand::random() }),
        );
        Ok(Self { runtime, listener, address, desk })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// A secret, though only to what the page shows, and only while this runs.
    pub fn link(&self) -> String {
        format!("http://{}/#{:032x}", self.address, self.desk.token)
    }

    pub fn serve_for(self, time: Duration) {
        let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        let serving = async {
            while let Ok(place) = Arc::clone(&places).acquire_owned().await {
                let Ok((stream, _)) = self.listener.accept().await else {
                    sleep(Duration::from_millis(100)).await;
                    continue;
                };
                let connection = timeout(CONNECTION_LIMIT, Arc::clone(&self.desk).serve(stream));
                tokio::spawn(async move { (connection.await, drop(place)) });
            }
        };
        _ = self.runtime.block_on(async { timeout(time, serving).await });
    }
}

impl Desk {
    async fn serve(self: Arc<Self>, stream: TcpStream) {
        let answer = |request: Request<_>| {
            let found = Arc::clone(&self).find(request.into_parts().0);
            async { io::Result::Ok(responses::respond(found.await).map(Full::new)) }
        };
        _ = http1::Builder::new()
            .keep_alive(false)
            .serve_connection(TokioIo::new(stream), service_fn(answer))
            .await;
    }

    async fn find(self: Arc<Self>, request: Parts) -> Content {
        if (&request.method, request.uri.path()) != (&Method::GET, "/overview") {
            return responses::public(&request);
        }
        if u128::from_str_radix(responses::web_token_of(&request)?, 16) != Ok(self.token) {
            return Err(bad_web_token("this link has ended"));
        }
        let fetched = tokio::task::spawn_blocking(move || (self.fetch_overview)()).await;
        match fetched.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())) {
            Ok(overview) => Ok((JSON, overview)),
            Err(problem) if problem.kind == Kind::Unreachable => Err(unavailable(problem)),
            Err(problem) => Err(bad_web_token(problem.message)),
        }
    }
}
