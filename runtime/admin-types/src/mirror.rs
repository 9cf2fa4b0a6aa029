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
    }
}
