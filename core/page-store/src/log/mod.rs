//! Makes records durable, in order, and gives them back after a crash. It does not know what they mean.
