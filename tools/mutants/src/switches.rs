//! Puts many mutants into one build, of which an environment variable chooses one.
//!
//! The body of a function that mutants break becomes a chain of `if`s, with a broken copy for each and the original last.

use std::ops::Range;

use syn::spanned::Spanned;
use syn::visit::{self, Visit};

/// Names the mutant that is switched on.
pub(crate) const VARIABLE: &str = "PADDOCK_MUTANT";

/// Where the source has bodies of functions and closures that a copy can stand beside. None lies within another.
pub(crate) fn bodies(source: &str) -> syn::Result<Vec<Range<usize>>> {
    let mut bodies = Bodies::default();
    bodies.visit_file(&syn::parse_file(source)?);
    Ok(bodies.0)
}

/// A body that runs `broken` while the mutant is switched on, and `otherwise` if not.
pub(crate) fn switch(mutant: &str, broken: &str, otherwise: &str) -> String {
    let read = format!("std::env::var({VARIABLE:?}).is_ok_and(|name| name == {mutant:?})");
    let is_on = format!("static ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {read}); *ON");
    format!("{{ if {{ {is_on} }} {{ {broken} }} else {{ {otherwise} }} }}")
}

#[derive(Default)]
struct Bodies(Vec<Range<usize>>);

impl Bodies {
    /// A constant function cannot read a switch, and two copies of an `impl Trait` would differ in type.
    fn add(&mut self, signature: &syn::Signature, body: &syn::Block) {
        let is_opaque = signature.output.span().source_text().is_some_and(|it| it.contains("impl "));
        if signature.constness.is_some() || is_opaque {
            visit::visit_block(self, body);
        } else {
            self.0.push(body.span().byte_range());
        }
    }
}

impl Visit<'_> for Bodies {
    fn visit_item_fn(&mut self, function: &syn::ItemFn) {
        self.add(&function.sig, &function.block);
    }

    fn visit_impl_item_fn(&mut self, method: &syn::ImplItemFn) {
        self.add(&method.sig, &method.block);
    }

    fn visit_expr_closure(&mut self, closure: &syn::ExprClosure) {
        self.0.push(closure.body.span().byte_range());
    }
}

#[test]
fn only_bodies_that_can_be_copied_are_found() {
    let source =
        "const A: u8 = 1; const fn b() { 2 } fn c() { || 3 } impl D { fn e() -> impl Sized { || 4 } }";
    let found = Vec::from_iter(bodies(source).unwrap().into_iter().map(|body| &source[body]));
    assert_eq!(found, ["{ || 3 }", "4"]);
}
