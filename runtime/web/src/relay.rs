//! Serves the page on an admin's own machine, and fetches its data from the cluster over mutual TLS.
//!
//! A browser trusts none of the cluster's certificates, but it treats plain HTTP on loopback as secure.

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
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Relay {
    runtime: Runtime,
    listener: TcpListener,
    address: SocketAddr,
    handler: Arc<Handler>,
}

type Fetch = dyn Fn(&str) -> Result<Bytes, Problem> + Send + Sync;

struct Handler {
    fetch: Box<Fetch>,
    /// A random secret that is part of the link. It keeps out the machine's other users, and other sites that
    /// are open in the same browser.
    token: u128,
}

impl Relay {
    /// Listens on a port of 127.0.0.1, or on any free port if `port` is 0. `fetch` gets a path with its query, and may block.
    pub fn bind(
        fetch: impl Fn(&str) -> Result<Bytes, Problem> + Send + Sync + 'static,
        port: u16,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, port)))?;
        let (address, handler) =
            (listener.local_addr()?, Arc::new(Handler { fetch: Box::new(fetch), token: rand::random() }));
        Ok(Self { runtime, listener, address, handler })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The URL to open. It includes the token, so whoever has it can view the page while this relay runs.
    pub fn link(&self) -> String {
        format!("http://{}/#{:032x}", self.address, self.handler.token)
    }

    pub fn serve_for(self, time: Duration) {
        let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        let serving = async {
            while let Ok(permit) = Arc::clone(&permits).acquire_owned().await {
                let Ok((stream, _)) = self.listener.accept().await else {
                    sleep(Duration::from_millis(100)).await;
                    continue;
                };
                let connection = timeout(CONNECTION_TIMEOUT, Arc::clone(&self.handler).serve(stream));
                tokio::spawn(async move { (connection.await, drop(permit)) });
            }
        };
        _ = self.runtime.block_on(async { timeout(time, serving).await });
    }
}

impl Handler {
    async fn serve(self: Arc<Self>, stream: TcpStream) {
        let answer = |request: Request<_>| {
            let found = Arc::clone(&self).route(request.into_parts().0);
            async { io::Result::Ok(responses::respond(found.await).map(Full::new)) }
        };
        _ = http1::Builder::new()
            .keep_alive(false)
            .serve_connection(TokioIo::new(stream), service_fn(answer))
            .await;
    }

    async fn route(self: Arc<Self>, request: Parts) -> Content {
        if !matches!(
            (&request.method, request.uri.path()),
            (&Method::GET, "/overview" | "/table" | "/history")
        ) {
            return responses::public(&request);
        }
        if u128::from_str_radix(responses::web_token_of(&request)?, 16) != Ok(self.token) {
            return Err(bad_web_token("this link has ended"));
        }
        let wanted = request.uri.path_and_query().map(ToString::to_string).unwrap_or_default();
        let fetched = tokio::task::spawn_blocking(move || (self.fetch)(&wanted)).await;
        match fetched.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())) {
            Ok(overview) => Ok((JSON, overview)),
            Err(problem) if problem.kind == Kind::Unreachable => Err(unavailable(problem)),
            Err(problem) => Err(bad_web_token(problem.message)),
        }
    }
}
