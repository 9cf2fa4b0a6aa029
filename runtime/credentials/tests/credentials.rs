//! Credentials and tokens, as an operator and a thief would handle them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, SystemTime};

use paddock_credentials::{
    Authority, CertificateRequest, Credential, CredentialError, Invitation, Role, Serial, Token, TokenError,
    secret,
};

const HOUR: Duration = Duration::from_secs(3600);

fn invitation(role: Role) -> Invitation {
    let (serial, expires) = (Serial::now(), SystemTime::now() + HOUR);
    let maker = (Role::Admin.subject("admin"), Serial::FIRST);
    Invitation {
        role,
        name: None,
        serial,
        maker,
        expires,
        issuer: ([10, 0, 0, 1], 7400).into(),
        scope: Default::default(),
    }
}

#[test]
fn a_saved_credential_is_private_and_is_refused_once_it_is_not() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("n1.pem");
    let credential = Authority::generate().unwrap().issue(Role::Node, "n1").unwrap();

    credential.save(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(Credential::load(&path).unwrap().identity(), credential.identity());

    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(Credential::load(&path), Err(CredentialError::Exposed { .. })));
}

#[test]
fn a_file_cut_short_or_of_the_wrong_kind_is_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("file.pem");
    let authority = Authority::generate().unwrap();
    authority.save(&path).unwrap();
    assert!(Credential::load(&path).is_err());
    authority.issue(Role::Admin, "admin").unwrap().save(&path).unwrap();
    assert!(Authority::load(&path).is_err());

    let whole = secret::read(&path).unwrap();
    for length in (0..whole.len() - 30).step_by(7) {
        fs::write(&path, &whole[..length]).unwrap();
        assert!(Credential::load(&path).is_err(), "{length} bytes passed");
    }
}

#[test]
fn a_reloaded_authority_grants_what_was_asked_and_only_to_the_key_that_asked() {
    let folder = tempfile::tempdir().unwrap();
    let (path, first) = (folder.path().join("authority.pem"), Authority::generate().unwrap());
    first.save(&path).unwrap();
    let request = CertificateRequest::new().unwrap();

    let grant = Authority::load(&path).unwrap().grant(
        Role::Gateway,
        "g1",
        Serial(7),
        Serial(5),
        &Default::default(),
        &request.public_key(),
    );

    let grant = grant.unwrap();
    assert!(CertificateRequest::new().unwrap().complete(grant.clone()).is_err());
    let credential = request.complete(grant).unwrap();
    assert_eq!(credential.identity().basis, Serial(5));
    assert_eq!(
        (credential.identity().subject().as_str(), credential.identity().serial),
        ("gateway/g1", Serial(7))
    );
    assert_eq!(credential.authority(), first.fingerprint());
}

#[test]
fn all_nodes_of_a_cluster_and_nobody_else_get_its_digest_key() {
    let folder = tempfile::tempdir().unwrap();
    let (authority_path, path) = (folder.path().join("authority.pem"), folder.path().join("host.pem"));
    let authority = Authority::generate().unwrap();
    authority.save(&authority_path).unwrap();
    let key_of = |authority: &Authority, role| {
        authority.issue(role, "host").unwrap().save(&path).unwrap();
        Credential::load(&path).unwrap().digest_key()
    };

    let key = key_of(&authority, Role::Node);

    assert!(key.is_some());
    assert_eq!(key_of(&Authority::load(&authority_path).unwrap(), Role::Node), key, "a node enrolled later");
    assert_ne!(key_of(&Authority::generate().unwrap(), Role::Node), key);
    assert_eq!([Role::Gateway, Role::Admin].map(|role| key_of(&authority, role)), [None; 2]);
}

#[test]
fn a_name_cannot_smuggle_anything_into_a_certificate() {
    let authority = Authority::generate().unwrap();
    for name in ["", "g1,OU=admin", "node/n1", "n1\n", &"n".repeat(64)] {
        assert!(matches!(authority.issue(Role::Gateway, name), Err(CredentialError::BadName(_))));
    }
}

#[test]
fn a_token_is_honoured_only_by_its_cluster_unchanged_and_in_time() {
    let (authority, now) = (Authority::generate().unwrap(), SystemTime::now());
    let token: Token = authority.invite(invitation(Role::Gateway)).reveal().parse().unwrap();
    let mut promoted = token.clone();
    promoted.invitation.role = Role::Admin;

    assert_eq!(authority.verify_token(&token, now).unwrap().role, Role::Gateway);
    assert_eq!(authority.verify_token(&token, now + 2 * HOUR), Err(TokenError::Expired));
    assert_eq!(authority.verify_token(&promoted, now), Err(TokenError::Forged));
    assert_eq!(Authority::generate().unwrap().verify_token(&token, now), Err(TokenError::Forged));
}

#[test]
fn no_slip_of_one_character_makes_a_token_allow_anything_else() {
    let authority = Authority::generate().unwrap();
    let token = authority.invite(invitation(Role::Node));
    let text = token.reveal();
    for (place, wrong) in (0..text.len()).flat_map(|place| ["A", "z", "_", ""].map(|wrong| (place, wrong))) {
        let slipped = [&text[..place], wrong, &text[place + 1..]].concat().parse::<Token>();
        if let Ok(Ok(allowed)) =
            slipped.as_ref().map(|token| authority.verify_token(token, SystemTime::now()))
        {
            assert_eq!(allowed, &token.invitation);
        }
    }
}
