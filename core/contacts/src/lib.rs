//! The configured contacts choose the history, and a learned address may only lead to more of it (address rule).
//!
//! Nodes, gateways and admins learn the voters' addresses, since their contacts may be retired. But a copy of the cluster
//! has the original's addresses in its log and in its hosts' files, and the same credentials. Three steps keep the copy's
//! hosts from following those addresses to the original:
//!
//! 1. A host that is given a new contact forgets what it has learned ([`Learned::from_file`]).
//! 2. A node that does not run at its recorded address names no addresses ([`Anchor::NOWHERE`]).
//! 3. Any other node names its [`Anchor`] with them. A host shows that at each learned address, and a node whose history
//!    lacks the anchor does not serve the host.

use std::fmt;
use std::str::FromStr;

use paddock_types::Position;

/// Begins the file's one word that is no address. Release 0.4.0 counts an admin's words as voters.
const SOURCE_PREFIX: &str = "from=";

/// The entry that last changed a node's address, or the default if none has. A copy of the cluster at other addresses
/// has an anchor that the original lacks, whether or not it was forced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Anchor {
    pub position: Position,
    /// Zero if it is not known.
    pub term: u64,
}

impl Anchor {
    /// No history has this one.
    pub const NOWHERE: Self = Self { position: Position(u64::MAX), term: 0 };
}

impl fmt::Display for Anchor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.position.0, self.term)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct NoAnchor;

impl FromStr for Anchor {
    type Err = NoAnchor;

    fn from_str(text: &str) -> Result<Self, NoAnchor> {
        let (position, term) = text.split_once('.').ok_or(NoAnchor)?;
        let number = |text: &str| text.parse().map_err(|_| NoAnchor);
        Ok(Self { position: Position(number(position)?), term: number(term)? })
    }
}

/// The voters' addresses, and the history that has named them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Learned {
    pub addresses: Vec<String>,
    pub anchor: Anchor,
}

impl Learned {
    /// The text of the file in which a host with these contacts keeps this.
    pub fn to_file(&self, contacts: &[String]) -> String {
        format!("{}\n{SOURCE_PREFIX}{};{}\n", self.addresses.join("\n"), contacts.join(","), self.anchor)
    }

    /// Nothing, if one of the `contacts` is new to the file, or none is of those that it came from: the host may then
    /// mean another history. A file of release 0.4.0 names no contacts, so `old_contacts` stand in for those.
    pub fn from_file(text: &str, contacts: &[String], old_contacts: &[String]) -> Self {
        let (mut learned, mut keeps_a_contact) = (Self::default(), true);
        let mut known = Vec::from_iter(old_contacts.iter().map(String::as_str));
        for word in text.split_whitespace() {
            let Some(source) = word.strip_prefix(SOURCE_PREFIX) else {
                learned.addresses.push(word.to_owned());
                continue;
            };
            let Some((sources, Ok(anchor))) = source.rsplit_once(';').map(|(all, it)| (all, it.parse()))
            else {
                return Self::default();
            };
            (known, learned.anchor) = (sources.split(',').collect(), anchor);
            // A copy names the original's voters that were not copied, so learned addresses alone prove nothing.
            keeps_a_contact = contacts.is_empty() || contacts.iter().any(|it| known.contains(&it.as_str()));
        }
        let is_known =
            |contact: &String| known.contains(&contact.as_str()) || learned.addresses.contains(contact);
        if keeps_a_contact && contacts.iter().all(is_known) { learned } else { Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(words: &str) -> Vec<String> {
        words.split_whitespace().map(str::to_owned).collect()
    }

    #[test]
    fn learned_addresses_last_until_the_host_is_given_a_contact_that_is_new_to_them() {
        let learned =
            Learned { addresses: list("c:1 d:1"), anchor: Anchor { position: Position(7), term: 3 } };
        let file = learned.to_file(&list("a:1 [::1]:1"));
        for contacts in ["a:1 [::1]:1", "[::1]:1", "d:1 a:1", ""] {
            assert_eq!(Learned::from_file(&file, &list(contacts), &[]), learned, "{contacts}");
        }
        for contacts in ["x:1", "a:1 x:1", "c:1 x:1", "c:1 d:1"] {
            assert_eq!(
                Learned::from_file(&file, &list(contacts), &list("x:1")),
                Learned::default(),
                "{contacts}"
            );
        }
    }

    #[test]
    fn a_file_of_release_0_4_0_counts_only_with_contacts_that_it_is_known_to_belong_to() {
        let read = |contacts, old| Learned::from_file("c:1 d:1\n", &list(contacts), &list(old)).addresses;
        assert_eq!([read("c:1", ""), read("a:1", "a:1")], [list("c:1 d:1"), list("c:1 d:1")]);
        assert_eq!([read("x:1", ""), read("x:1", "a:1")], [list(""), list("")]);
    }
}
