//! The gRPC services. They run the blocking calls of the controller and the node plugin, one at a time for each volume.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use tonic::{Request, Response, Status};

use crate::controller::Controller;
use crate::node::Node;
use crate::proto::capabilities::{Entry, Number};
use crate::proto::*;

const DRIVER: &str = "csi.paddock";

pub(crate) type Outcome<T = Empty> = Result<T, Status>;

/// Says what the driver is.
pub(crate) struct Plugin;

pub(crate) struct Blocking<T>(Arc<(T, Mutex<BTreeSet<String>>)>);

impl<T: Send + Sync + 'static> Blocking<T> {
    pub(crate) fn new(service: T) -> Self {
        Self(Arc::new((service, Mutex::default())))
    }

    /// A caller that times out calls again, while its first call may still be formatting a disk. So a call is refused
    /// while another one for the same `subject` runs.
    async fn run<R: Send + 'static>(
        &self,
        name: &'static str,
        subject: Option<String>,
        call: impl FnOnce(&T) -> Outcome<R> + Send + 'static,
    ) -> Outcome<Response<R>> {
        let shared = self.0.clone();
        let run = move || {
            let (service, busy) = (&shared.0, || shared.1.lock().expect("nothing panics under this lock"));
            let Some(subject) = subject else { return call(service) };
            if !busy().insert(required(&subject, "name or id")?.to_owned()) {
                return Err(Status::aborted(format!("another call for {subject} is still running")));
            }
            let result = call(service);
            busy().remove(&subject);
            eprintln!("{name} {subject:?}: {:?}", result.as_ref().map_or_else(Status::message, |_| "done"));
            result
        };
        tokio::task::spawn_blocking(run).await.expect("no call panics").map(Response::new)
    }
}

/// Implements a generated trait by the service's methods of the same names. `by` names the field with a call's subject.
macro_rules! forward {
    ($api:path, $service:ty, $($call:ident($request:ty) -> $response:ty $(, by $subject:ident)?;)*) => {
        #[tonic::async_trait]
        impl $api for Blocking<$service> {$(
            async fn $call(&self, request: Request<$request>) -> Outcome<Response<$response>> {
                let request = request.into_inner();
                let subject = None$(.or(Some(request.$subject.clone())))?;
                self.run(stringify!($call), subject, move |service| service.$call(&request)).await
            }
        )*}
    };
}

forward! {
    controller_server::Controller, Controller,
    controller_get_capabilities(Empty) -> Capabilities;
    create_volume(NewVolume) -> CreatedVolume, by name;
    delete_volume(Id) -> Empty, by id;
    controller_expand_volume(Growth) -> Grown, by volume;
    validate_volume_capabilities(Validation) -> Verdict;
    controller_publish_volume(Attach) -> Attached, by volume;
    controller_unpublish_volume(Detach) -> Empty, by volume;
    create_snapshot(NewSnapshot) -> SnapshotEntry, by name;
    delete_snapshot(Id) -> Empty, by id;
    list_snapshots(SnapshotQuery) -> SnapshotPage;
}

forward! {
    node_server::Node, Node,
    node_get_capabilities(Empty) -> Capabilities;
    node_get_info(Empty) -> Id;
    node_stage_volume(Stage) -> Empty, by volume;
    node_unstage_volume(VolumePath) -> Empty, by volume;
    node_publish_volume(Publish) -> Empty, by volume;
    node_unpublish_volume(VolumePath) -> Empty, by volume;
    node_get_volume_stats(VolumePath) -> Statistics;
    node_expand_volume(NodeGrowth) -> NodeGrown, by volume;
}

#[tonic::async_trait]
impl identity_server::Identity for Plugin {
    async fn get_plugin_info(&self, _: Request<Empty>) -> Outcome<Response<PluginInfo>> {
        Ok(Response::new(PluginInfo { name: DRIVER.into(), version: env!("CARGO_PKG_VERSION").into() }))
    }

    async fn get_plugin_capabilities(&self, _: Request<Empty>) -> Outcome<Response<Capabilities>> {
        const HAS_CONTROLLER: i32 = 1;
        const GROWS_IN_USE: i32 = 1;
        let mut all = Capabilities::of(&[HAS_CONTROLLER]);
        all.entries.push(Entry { service_or_call: None, growth: Some(Number { number: GROWS_IN_USE }) });
        Ok(Response::new(all))
    }

    async fn probe(&self, _: Request<Empty>) -> Outcome<Response<Empty>> {
        Ok(Response::new(Empty {}))
    }
}

impl Capabilities {
    pub(crate) fn of(numbers: &[i32]) -> Self {
        let entry = |&number| Entry { service_or_call: Some(Number { number }), growth: None };
        Self { entries: numbers.iter().map(entry).collect() }
    }
}

/// A field that a request lacks arrives as an empty one.
pub(crate) fn required<'a>(field: &'a str, name: &str) -> Outcome<&'a str> {
    if field.is_empty() { Err(missing(name)) } else { Ok(field) }
}

pub(crate) fn missing(name: &str) -> Status {
    Status::invalid_argument(format!("the request has no {name}"))
}
