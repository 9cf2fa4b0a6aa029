//! What a disk is to its mirror.

super::json! {
    #[serde(deny_unknown_fields)]
    pub struct MirrorMark {
        /// Stands for the mirror and the group, in 16 hexadecimal digits.
        pub group: String,
        /// Each promotion begins a higher one.
        pub term: u32,
        pub side: MirrorSide,
        /// The snapshot of a standby's newest whole point. For the other sides, that of the last promotion.
        pub snapshot: Option<String>,
        /// How many disks got this mark.
        pub disks: usize,
    }

    #[derive(Copy, PartialOrd, Ord)]
    pub enum MirrorSide {
        /// Guests may use the disk.
        Source,
        /// It admits no guest, and may have data that the other site lacks.
        Demoted,
        /// It admits no guest, and takes the other site's diffs.
        Standby,
    }

    #[serde(deny_unknown_fields)]
    pub struct NewMirrorMark {
        pub disks: Vec<String>,
        pub mark: MirrorMark,
        /// When the source took the mark's snapshot, in milliseconds since 1970. It is kept from format 5 on.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub taken_ms: Option<u64>,
        /// Stands for the disk that this one is a copy of, in 16 hexadecimal digits. It is kept from format 5 on.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub original: Option<String>,
    }

    pub struct MirrorRecord {
        /// As in a mark.
        pub group: String,
        /// Only runners read this JSON text, whose fields may change.
        pub record: String,
    }

    #[serde(deny_unknown_fields)]
    pub struct NewMirrorRecord {
        /// The version of the present record, or 0 if there is none.
        pub replaces: u64,
        pub record: String,
        /// It names the group, also if it has no disks.
        pub marks: NewMirrorMark,
    }

    #[serde(deny_unknown_fields)]
    pub struct MirroredLimits {
        pub limits: crate::Limits,
        /// Those that the disk's project cannot raise.
        pub ceiling: crate::Limits,
    }
}
