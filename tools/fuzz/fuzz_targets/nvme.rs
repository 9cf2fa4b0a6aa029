#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| drop(paddock_fuzz::nvme::run(bytes)));
