//! What a node serves on its metrics port: the web page, the data that it shows, and the cluster's metrics.

mod gauges;
mod overview;
mod site;

pub(crate) use site::open;
