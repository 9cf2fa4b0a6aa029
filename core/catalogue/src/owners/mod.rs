//! What a disk's record says of its users. `paddock-access` has the rules by which that changes.
//!
//! | Module | What it says |
//! | --- | --- |
//! | `access` | Which hosts may use the disk at all. |
//! | `key` | The kinds of key. |
//! | `transitions` | Every transition of a key, in one table. |
//! | `guests` | Whether the disk still fits the guests that were saved with a token. |
//! | `ownership` | One disk's attachments, and its migration. |

mod access;
mod encoded_key;
mod guests;
mod key;
mod ownership;
mod transitions;

pub use self::access::Access;
pub use self::guests::{GuestHistory, Parting};
pub use self::key::{Key, Process, Program, TokenId};
pub use self::ownership::{
    Attachment, BitmapBase, Hold, LatestClient, Migration, Origin, OwnerChange, Ownership, Role,
};
pub use self::transitions::{KeyState, Step};
