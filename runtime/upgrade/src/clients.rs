//! Turns the claims and bars of old clients into keys, so that each VM keeps its disk, or stays out of it.
//!
//! The old state has only short hashes of a boot and of a name. Those make a [shortened key](Key::shortened).

use paddock_membership::{ImportedKey, Key, KeyState, Process};
use paddock_types::{GatewayId, Position};

use crate::Error;
use crate::old::membership::{Claim, ClientIdentity, Presence, State};

/// All the processes of a host that its gateway could not see.
const UNSEEN: ClientIdentity = ClientIdentity::Address(0);

pub(crate) fn check(old: &State) -> Result<(), Error> {
    if let Some(disk) = old.disks().find(|disk| disk.ownership.destination().is_some()) {
        return Err(Error::NeedsOldProgram {
            problem: format!("{} was migrating", disk.name),
            cure: format!("end that with `paddock disk migrate {} --finish` or `--cancel`", disk.name),
        });
    }
    for (name, claim) in old.disks().filter_map(|disk| Some((&disk.name, disk.ownership.owner()?))) {
        let may_return = claim.protects() && claim.presence != Presence::Unreachable;
        if may_return && matches!(claim.writer, Some(ClientIdentity::Address(_) | ClientIdentity::Proxied)) {
            let host = old.host_name(claim.host());
            return Err(Error::NeedsOldProgram {
                problem: format!(
                    "the client of {name} at {host} could not reconnect, because it gives no name, and \
                     comes over TCP, through a proxy or from a process that the gateway cannot see"
                ),
                cure: format!(
                    "restart it with the export `{name}/NAME`, or run `paddock disk take-over {name}` if it has ended"
                ),
            });
        }
    }
    Ok(())
}

/// Each claim with its export's name, and whether that is a snapshot.
fn claims(old: &State) -> impl Iterator<Item = (&String, &Claim, bool)> {
    let of_disks = old.disks().filter_map(|disk| Some((&disk.name, disk.ownership.owner()?, false)));
    let of_hosts = old.snapshot_claims.values().flat_map(|of_host| of_host.claims.values());
    of_disks.chain(of_hosts.map(|it| (&it.export, &it.claim, true)))
}

pub(crate) fn keys(old: &State) -> Vec<ImportedKey> {
    let mut keys = Vec::new();
    for (export, claim, is_snapshot) in claims(old) {
        for (nth, key) in claim.clients.iter().enumerate().filter_map(|(nth, &it)| Some((nth, key_of(it)?))) {
            let (state, has_expired_hold) = (state_of(claim, nth, is_snapshot), !claim.protects());
            keys.push(ImportedKey {
                export: export.clone(),
                host: claim.host(),
                key,
                state,
                has_expired_hold,
            });
        }
    }
    for (export, bars) in &old.bars {
        for (&host, bar) in bars {
            // An operator may have let a barred program back in.
            let claim = old.export_status(export, host).and_then(|status| status.claim);
            let barred =
                bar.clients.iter().filter(|it| claim.is_none_or(|claim| !claim.clients.contains(it)));
            for key in barred.filter_map(|&client| key_of(client)) {
                let (export, state) = (export.clone(), KeyState::Revoked);
                keys.push(ImportedKey { export, host, key, state, has_expired_hold: true });
            }
        }
    }
    keys
}

/// A process that the old gateway could not see has no key, and a new gateway may see it. It would then pass for a new
/// client, whatever had become of its export. So its whole host is barred, whether it had the export or had lost it.
pub(crate) fn bars(old: &State) -> Vec<(String, GatewayId, Position)> {
    let all = old.bars.iter().flat_map(|(name, bars)| bars.iter().map(move |(&host, bar)| (name, host, bar)));
    let whole = all.filter(|(.., bar)| bar.covers_host || bar.clients.contains(&UNSEEN));
    let unseen = claims(old).filter(|(_, claim, _)| claim.clients.contains(&UNSEEN));
    let unseen = unseen.map(|(name, claim, _)| (name.clone(), claim.host(), old.position));
    whole.map(|(name, host, bar)| (name.clone(), host, bar.since)).chain(unseen).collect()
}

/// A disk now has one client. Those that read beside it may resume until it changes.
fn state_of(claim: &Claim, nth: usize, is_snapshot: bool) -> KeyState {
    if !is_snapshot && claim.clients[nth] != claim.writer.unwrap_or(claim.clients[0]) {
        KeyState::Lapsed
    } else if nth < claim.unreachable || claim.presence == Presence::Unreachable {
        KeyState::Unreachable
    } else {
        KeyState::Awaited
    }
}

/// Today's gateway refuses the other clients, or they never reconnect.
fn key_of(client: ClientIdentity) -> Option<Key> {
    let key = match client {
        ClientIdentity::Process { boot, pid } => Key::vm(Process { boot: boot.0.into(), pid, started: 0 }),
        ClientIdentity::Named(hash) => Key::named(u128::from(hash).to_le_bytes()),
        ClientIdentity::Address(_) | ClientIdentity::Proxied | ClientIdentity::Copy(_) => return None,
    };
    Some(key.shortened())
}
