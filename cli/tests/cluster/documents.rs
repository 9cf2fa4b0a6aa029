//! The documents say nothing that the program does not do.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_health::Code;

use crate::rig::{PADDOCK, Rig, keeps_writing, steady, succeed};

pub(crate) const GUIDE: &str = include_str!("../../../docs/operating.md");
pub(crate) const RUNBOOKS: &str = include_str!("../../../docs/runbooks.md");

#[test]
fn every_status_code_has_a_runbook() {
    for code in paddock_admin_server::exception_codes() {
        assert!(RUNBOOKS.contains(&format!("\n## {code}\n\n")), "{code} has no runbook");
    }
}

#[test]
fn the_operator_s_guide_can_be_followed_from_top_to_bottom_under_load() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(2);
    let load = disks.start(&steady()).unwrap();
    rig.settle();

    for line in blocks(GUIDE, "sh").chain(blocks(RUNBOOKS, "sh")).flat_map(str::lines) {
        succeed(rig.command(line.strip_prefix("paddock ").unwrap()).current_dir(rig.dir()));
    }

    keeps_writing(&load);
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn the_control_plane_s_example_makes_and_attaches_a_clone_and_can_be_repeated_at_another_node() {
    let rig = Rig::new();
    let page = include_str!("../../../docs/commands.md");
    let script = blocks(page, "sh").find(|block| block.starts_with("ask()")).unwrap();

    let [first, other] = ["n1", "n5"].map(|node| rig.process(node).address.to_string());
    let twice =
        format!(r#"curl() {{ command curl "$@" >&2 && command curl --connect-to ::{other}:7400 "$@"; }}"#);

    let script = format!("{twice}\n{}", script.replace("10.0.0.1", &first).replace("hv-17", "g1"));
    succeed(Command::new("sh").args(["-ec", &script]).current_dir(rig.dir()).env("no_proxy", "*"));

    assert_eq!(rig.client("web-2").read(0, 4096).unwrap(), [0; 4096]);
}

#[test]
fn every_command_that_a_document_or_a_status_mentions_exists_with_those_options() {
    let pages = [".", "docs", "tools/audit"].into_iter().flat_map(pages_in);
    let mut mentions: Vec<String> = Code::ALL.iter().map(|code| code.next_step().replace(',', ";")).collect();
    for page in pages.map(|path| fs::read_to_string(path).unwrap()) {
        // Between backticks are both the blocks and the words that are set as code.
        mentions.extend(page.split('`').skip(1).step_by(2).flat_map(str::lines).map(str::to_owned));
    }

    let commands: Vec<Vec<String>> = mentions.iter().flat_map(|mention| commands_in(mention)).collect();
    assert!(commands.len() > 50, "only {} were found", commands.len());
    for words in commands {
        // The words are parsed up to this one, and nothing is done.
        succeed(Command::new(PADDOCK).args(words).arg("--help"));
    }
}

#[test]
fn every_link_in_a_document_leads_to_a_file() {
    for page in [".", "docs", "journal", "tools/audit"].into_iter().flat_map(pages_in) {
        let text = fs::read_to_string(&page).unwrap();
        let links = text.split("](").skip(1).filter_map(|rest| rest.split([')', '#']).next());
        for link in links.filter(|link| !link.contains("://")) {
            assert!(page.with_file_name(link).exists(), "{} links to {link}", page.display());
        }
    }
}

/// The promises cite tests as their evidence, so a test that is renamed or removed must not stay cited.
#[test]
fn every_test_that_a_document_cites_exists() {
    let defined = defined_names();
    let (mut cited, mut missing) = (0, Vec::new());
    let waits = Path::new(env!("CARGO_MANIFEST_DIR")).join("../journal/waits.md");
    for page in [".", "docs", "tools/audit"].into_iter().flat_map(pages_in).chain([waits]) {
        let text = fs::read_to_string(&page).unwrap();
        // Elsewhere, a short name may as well be a field or a setting.
        let min_words = if page.ends_with("promises.md") || page.ends_with("evidence.md") { 2 } else { 5 };
        for name in text.split('`').skip(1).step_by(2).filter(|it| is_test_name(it, min_words)) {
            let exists = match name.strip_suffix('*') {
                Some(prefix) => defined.iter().any(|it| it.starts_with(prefix)),
                None => defined.contains(name),
            };
            cited += 1;
            if !exists {
                missing.push(format!("{} cites {name}", page.display()));
            }
        }
    }
    assert!(cited > 100, "only {cited} were found");
    assert!(missing.is_empty(), "{}", missing.join("\n"));
}

/// Whether this is a name in snake case, perhaps with a `*` at its end, and not the name of a metric.
fn is_test_name(text: &str, min_words: usize) -> bool {
    let is_snake_case =
        text.trim_end_matches('*').chars().all(|it| matches!(it, 'a'..='z' | '0'..='9' | '_'));
    is_snake_case && text.split('_').count() >= min_words && !text.starts_with("paddock_")
}

/// The name of every Rust function in the tree, and of every scenario of the audit.
fn defined_names() -> BTreeSet<String> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let scenarios = succeed(Command::new(root.join("tools/audit/audit.py")).arg("list"));
    let mut names = BTreeSet::from_iter(scenarios.lines().map(str::to_owned));
    let mut paths =
        Vec::from(["cli", "core", "integrations", "runtime", "tools"].map(|folder| root.join(folder)));
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else if let Some(language) = path.extension().filter(|&it| it == "rs" || it == "py") {
            let keyword = if language == "rs" { "fn " } else { "def " };
            let code = fs::read_to_string(path).unwrap();
            names.extend(
                code.split(keyword)
                    .skip(1)
                    .filter_map(|rest| Some(rest.split_once(['(', '<'])?.0.to_owned())),
            );
        }
    }
    names
}

/// The Markdown files in one of the repository's folders.
fn pages_in(folder: &str) -> impl Iterator<Item = PathBuf> {
    let files = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(folder)).unwrap();
    files.map(|file| file.unwrap().path()).filter(|path| path.extension().is_some_and(|it| it == "md"))
}

/// The contents of a page's fenced blocks in one language.
pub(crate) fn blocks<'a>(page: &'a str, language: &'a str) -> impl Iterator<Item = &'a str> {
    page.split("```")
        .skip(1)
        .step_by(2)
        .filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

/// The arguments of each `paddock` in a line of shell, as far as the first placeholder.
fn commands_in(line: &str) -> Vec<Vec<String>> {
    let words = shell_words::split(&line.replace(';', " ; ")).unwrap_or_default();
    let is_end = |word: &str| {
        let is_placeholder = word.len() > 1
            && word.chars().all(|letter| letter.is_ascii_uppercase() || "@_.".contains(letter));
        is_placeholder || ["|", ";", "&", "&&", ">", "--", "\\"].contains(&word)
    };
    let is_paddock = |at: usize| words[at] == "paddock" && (at == 0 || !words[at - 1].starts_with('-'));
    let command = |at: usize| {
        let mut arguments: Vec<String> =
            words[at + 1..].iter().take_while(|word| !is_end(word)).cloned().collect();
        // An option whose value was a placeholder.
        arguments.pop_if(|last| last.starts_with("--"));
        arguments
    };
    (0..words.len()).filter(|&at| is_paddock(at)).map(command).collect()
}
