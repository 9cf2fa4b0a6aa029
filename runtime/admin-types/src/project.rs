//! Projects and their quotas.

super::json! {
    /// The disks whose label `project` has one value.
    pub struct Project {
        pub name: String,
        pub disks: u64,
        /// The sum of the disks' sizes. Snapshots and the trash do not count.
        pub provisioned_bytes: u64,
        /// That sum with the trash, and with each snapshot that the project took, at its disk's size.
        #[serde(default)]
        pub footprint_bytes: u64,
        /// The most that `provisioned_bytes` may grow to, and that the project itself may raise `footprint_bytes` to.
        pub quota_bytes: Option<u64>,
        /// Their clients open the project's private disks without a token.
        #[serde(default)]
        pub trusted_gateways: Vec<String>,
        /// Further quotas, each for the project's disks in one pool.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub pool_quotas: Vec<PoolQuota>,
    }

    pub struct PoolQuota {
        pub pool: String,
        pub provisioned_bytes: u64,
        pub quota_bytes: u64,
    }

    #[serde(deny_unknown_fields)]
    pub struct Trust {
        /// By default, the project to which the credential is limited.
        pub project: Option<String>,
        pub trusted: bool,
    }

    #[serde(deny_unknown_fields)]
    pub struct Quota {
        /// `null` lifts the quota.
        #[serde(deserialize_with = "Option::deserialize")]
        #[schema(required)]
        pub bytes: Option<u64>,
        /// The quota is for the project's disks in this pool, and not for all of them.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub pool: Option<String>,
    }
}
