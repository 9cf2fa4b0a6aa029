//! Runs the conformance suite on the page store, and tests what depends on its layout.

mod conformance;
