//! The HTTP server of the admin API: its routes, its middleware and its OpenAPI description.
//!
//! The doc comment of each handler is its summary in that description.

mod addresses;
mod allowances;
mod anchors;
mod attachments;
mod audit;
mod backup_reports;
mod cluster;
mod copies;
mod credentials;
mod disks;
mod drives;
mod error;
mod events;
mod gateways;
mod history;
mod lists;
mod local;
mod long_list;
mod loss;
mod maintenance;
mod migration_source;
mod mirrors;
mod nodes;
mod outages;
mod pools;
mod projects;
mod retention;
mod scopes;
mod snapshot_batches;
mod snapshots;
mod status;
mod strictness;
mod tables;
mod tokens;
mod top;
mod trash;
mod usage;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::{Extension, Json, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use paddock_admin_types::{Kind, Problem};
use paddock_credentials::Identity;
use paddock_daemon::{AdminConnection, AdminListener, Handle, caller_of};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use cluster::{Cluster, ClusterReport, Freshness, run_blocking};
pub use drives::drive_problem;
pub(crate) use drives::drives_in;
pub(crate) use error::ApiError;
pub(crate) use history::HistoryQuery;
pub(crate) use nodes::nodes_in;
pub use status::exception_codes;
pub(crate) use status::status_in;
pub(crate) use tables::TableQuery;
pub(crate) use top::{busy_disks, recent_traffic};

const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// How long a connection outlives its credential, so that an admin who revokes itself gets the answer.
const LAST_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

type JsonResult<T> = Result<Json<T>, ApiError>;

#[derive(OpenApi)]
#[openapi(info(title = "Paddock", version = "1"), components(schemas(Problem)))]
struct Description;

/// Serves until the future is dropped. The `unlisted` routes also need an admin credential, but are left out
/// of the OpenAPI description.
pub(crate) async fn serve(handle: Handle, mut listener: AdminListener, unlisted: Router<Cluster>) {
    let router = Router::from(routes())
        .merge(unlisted)
        .layer(middleware::from_fn_with_state(Arc::new(description()), strictness::refuse_undescribed))
        .layer(middleware::from_fn_with_state(handle.clone(), refuse_revoked))
        .layer(middleware::map_response(error::explain_rejection));
    let last_count = Arc::<usage::LastCount>::default();
    let mut allowances = allowances::Allowances::default();
    loop {
        // A node with no view had nothing to tell. Hanging up sends the client to the next node.
        let AdminConnection { stream, admin, opened_at: Some(opened_at) } = listener.accept().await else {
            continue;
        };
        let Some(place) = allowances.admit(&admin.name) else { continue };
        let caller = caller_of(&admin);
        let cluster = Cluster {
            handle: handle.clone(),
            caller: Some(caller),
            opened_at,
            request: Arc::default(),
            dry_runs: Arc::default(),
            last_count: last_count.clone(),
            makes_private_disks: false,
        };
        let router = router
            .clone()
            .layer(middleware::from_fn_with_state(cluster.clone(), outages::guard))
            .layer(middleware::from_fn_with_state(cluster.clone(), scopes::guard))
            .layer(middleware::from_fn_with_state(place, allowances::guard))
            .layer(middleware::from_fn_with_state(handle.clone(), anchors::guard))
            .with_state(cluster);
        let service = TowerToHyperService::new(tower::Layer::layer(&Extension(admin.clone()), router));
        let mut http = http1::Builder::new();
        // One request for each connection, since only the handshake shows how old a request can be.
        http.keep_alive(false).timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
        http.max_buf_size(allowances::MAX_HEAD_BYTES);
        let (connection, handle) = (http.serve_connection(TokioIo::new(stream), service), handle.clone());
        tokio::spawn(async move {
            let revoked = async {
                handle.until_revoked(&admin).await;
                tokio::time::sleep(LAST_ANSWER_TIMEOUT).await;
            };
            tokio::select! {
                _ = connection => {}
                () = revoked => {}
            }
        });
    }
}

/// The API's OpenAPI description.
pub fn description() -> utoipa::openapi::OpenApi {
    let mut description = routes().into_openapi();
    description.info.description = Some(
        "Served on every node's port, over mutual TLS, to clients with an admin credential. \
         Every refusal is a Problem. After a 503, repeat the request at another node."
            .to_owned(),
    );
    error::describe_refusals(&mut description);
    description
}

fn routes() -> OpenApiRouter<Cluster> {
    let version_1 = OpenApiRouter::new()
        .routes(routes!(status::show))
        .routes(routes!(status::position))
        .routes(routes!(status::settings, status::change_settings))
        .routes(routes!(status::preview_settings))
        .routes(routes!(lists::disks, disks::create))
        .routes(routes!(disks::create_many))
        .routes(routes!(disks::show, disks::grow, disks::remove))
        .routes(routes!(disks::limit))
        .routes(routes!(disks::label))
        .routes(routes!(disks::rename))
        .routes(routes!(trash::list))
        .routes(routes!(trash::restore))
        .routes(routes!(trash::purge))
        .routes(routes!(lists::snapshots))
        .routes(routes!(snapshot_batches::create))
        .routes(routes!(snapshots::clone_disk))
        .routes(routes!(gateways::list))
        .routes(routes!(gateways::show))
        .routes(routes!(gateways::evict))
        .routes(routes!(gateways::readmit))
        .routes(routes!(attachments::attach))
        .routes(routes!(attachments::detach))
        .routes(routes!(attachments::take_over))
        .routes(routes!(attachments::admit))
        .routes(routes!(tokens::list, tokens::create))
        .routes(routes!(tokens::remove))
        .routes(routes!(disks::locate))
        .routes(routes!(snapshots::snapshot))
        .routes(routes!(snapshots::remove_snapshot))
        .routes(routes!(snapshots::roll_back))
        .routes(routes!(snapshots::clone))
        .routes(routes!(snapshots::flatten))
        .routes(routes!(snapshots::recover))
        .routes(routes!(snapshots::migrate))
        .routes(routes!(snapshots::finish_migration))
        .routes(routes!(copies::begin_import, copies::abandon_import))
        .routes(routes!(copies::snapshot_import))
        .routes(routes!(copies::finish_import))
        .routes(routes!(copies::mark_copy))
        .routes(routes!(copies::begin_apply, copies::abandon_apply))
        .routes(routes!(copies::note_checksum))
        .routes(routes!(copies::finish_apply))
        .routes(routes!(backup_reports::put, backup_reports::remove))
        .routes(routes!(mirrors::set_mark))
        .routes(routes!(mirrors::list_records))
        .routes(routes!(mirrors::set_record))
        .routes(routes!(mirrors::set_limits))
        .routes(routes!(snapshots::expire_snapshot))
        .routes(routes!(loss::show))
        .routes(routes!(loss::accept))
        .routes(routes!(loss::acknowledge))
        .routes(routes!(loss::acknowledge_all))
        .routes(routes!(loss::release_drive))
        .routes(routes!(nodes::list))
        .routes(routes!(nodes::change))
        .routes(routes!(addresses::set))
        .routes(routes!(nodes::preview))
        .routes(routes!(nodes::preview_join))
        .routes(routes!(pools::list, pools::create))
        .routes(routes!(pools::remove))
        .routes(routes!(drives::list))
        .routes(routes!(drives::add))
        .routes(routes!(drives::replace))
        .routes(routes!(drives::check))
        .routes(routes!(drives::preview_growth))
        .routes(routes!(drives::remove))
        .routes(routes!(drives::keep))
        .routes(routes!(drives::encrypt))
        .routes(routes!(drives::preview_removal))
        .routes(routes!(drives::check_removal))
        .routes(routes!(maintenance::plan))
        .routes(routes!(maintenance::begin))
        .routes(routes!(maintenance::end))
        .routes(routes!(credentials::tokens, credentials::create_token, credentials::withdraw_tokens))
        .routes(routes!(credentials::withdraw_token))
        .routes(routes!(credentials::revocations, credentials::revoke))
        .routes(routes!(credentials::known))
        .routes(routes!(credentials::list))
        .routes(routes!(projects::list))
        .routes(routes!(projects::set_quota))
        .routes(routes!(projects::set_trust))
        .routes(routes!(usage::metrics))
        .routes(routes!(top::show))
        .routes(routes!(top::of_disk))
        .routes(routes!(audit::show))
        .routes(routes!(local::epochs))
        .routes(routes!(local::boot))
        .routes(routes!(local::diagnostics))
        .routes(routes!(local::page))
        .routes(routes!(local::scrub, local::start_scrub))
        .routes(routes!(local::force_quorum));
    OpenApiRouter::with_openapi(Description::openapi()).nest("/v1", version_1)
}

/// The TLS handshake checks for revocation only once, and a connection may outlive its credential. So the
/// request is checked again. That goes by what this node knows: what needs a quorum is also checked in the log's order.
async fn refuse_revoked(
    State(handle): State<Handle>,
    Extension(admin): Extension<Identity>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if handle.is_revoked(&admin) {
        return Err(
            Problem::new(Kind::Failed, "revoked", format!("the credential of {admin} was revoked")).into()
        );
    }
    Ok(next.run(request).await)
}
