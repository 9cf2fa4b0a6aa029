//! The commands about credentials, join tokens and projects, and those that only record a caller's request.

use paddock_state_base::words::{flag, with_option};
use paddock_state_base::{Answer, Format, Lifetime, Refusal, Topic};
use paddock_types::GatewayId;

use super::Rules;
use crate::{AccessControl, Enrolment, JoinToken};

pub fn make_join_token(token: &JoinToken, clock: u64) -> Rules<'_> {
    let words = |state: &AccessControl| {
        let token = state.with_kept_limits(token);
        let text =
            format!("token create --role {}{}", token.role, flag("--read-only", token.scope.read_only));
        let text = with_option(text, "--name", token.name.as_ref());
        with_option(text, "--project", token.scope.project.as_ref())
    };
    Rules::new(Format::ANY, words, move |change| {
        let token = change.state.with_kept_limits(token);
        change.state.credentials.make_join_token(token, clock);
        Ok(())
    })
    .answers(Answer::Serial)
}

pub fn withdraw_join_tokens(serial: Option<u64>) -> Rules<'static> {
    let rules = Rules::new(
        Format::ANY,
        move |_| serial.map_or("token withdraw --all".into(), |serial| format!("token withdraw {serial}")),
        move |change| change.state.credentials.withdraw_join_tokens(serial),
    );
    match serial {
        Some(_) => rules.lasts(Lifetime::Forever),
        None => rules.sets(Topic::new("the withdrawal of all join tokens")),
    }
}

pub fn enrol(enrolment: &Enrolment) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        |_| format!("join {} with token {}", enrolment.subject.replace('/', " "), enrolment.serial),
        |change| change.enrol(enrolment),
    )
}

pub fn revoke(subject: &str, through: u64) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        move |_| format!("credential revoke {} --through {through}", subject.replace('/', " ")),
        move |change| {
            change.revoke(subject, through);
            Ok(())
        },
    )
    .lasts(Lifetime::Forever)
}

pub fn revoke_all(subject: &str, clock: u64) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        |_| format!("credential revoke {}", subject.replace('/', " ")),
        move |change| {
            change.revoke_all(subject, clock);
            Ok(())
        },
    )
    .overtaken_if(|state, seen| state.credentials.were_all_revoked_after(subject, seen))
    // An admin could otherwise keep its revocation out with a flood of commands.
    .lasts(Lifetime::ForItsEra)
}

pub fn set_quota(project: &str, bytes: Option<u64>) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        move |_| format!("project quota {project} {}", bytes.map_or("none".into(), |it| it.to_string())),
        move |change| change.set_quota(project, bytes),
    )
}

pub fn set_pool_quota<'a>(project: &'a str, pool: &'a str, bytes: Option<u64>) -> Rules<'a> {
    let size = bytes.map_or("none".into(), |it| it.to_string());
    Rules::new(
        paddock_topology::POOLS.format(),
        move |_| format!("project quota {project} {size} --pool {pool}"),
        move |change| change.set_pool_quota(project, pool, bytes),
    )
}

pub fn set_trust(project: &str, host: GatewayId, is_trusted: bool) -> Rules<'_> {
    let verb = if is_trusted { "trust" } else { "distrust" };
    Rules::new(
        Format::THIRD,
        move |state| format!("project {verb} {} --project {project}", state.host_name(host)),
        move |change| change.set_trust(project, host, is_trusted),
    )
    .concerns_projects([Some(project)])
    .sets(Topic::of("a project's trust in a host", host.0).named(project))
}

pub fn introduce() -> Rules<'static> {
    Rules::with_records(Format::ANY, |_| Vec::new(), |_| Ok(())).for_anyone().lasts(Lifetime::Forever)
}

pub fn refuse<'a>(request: &'a str, problem: &'a str) -> Rules<'a> {
    Rules::new(Format::ANY, |_| request.into(), |_| Err(Refusal::ByNode(problem.into()))).for_anyone()
}

pub fn record_request(request: &str) -> Rules<'_> {
    Rules::new(Format::ANY, |_| request.into(), |_| Ok(()))
}
