//! Lays the programs out so that the kernel can map their code with huge pages. See `paddock_daemon`'s `huge_pages`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
}
