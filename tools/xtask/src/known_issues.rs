//! Makes the lists of open bugs from their one home, so that a change which cures or finds a bug touches one file.
//!
//! A bug is a file in a folder under `docs/known-issues`, and begins with a sentence in bold. Files are listed in the
//! order of their names. A page asks for a folder's list with the lines `<!-- known-issues/FOLDER -->` and `<!-- end -->`.

use std::error::Error;

use xshell::Shell;

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

/// Turns a bug's file into an item of a list.
type Item = fn(&str) -> Option<String>;

const PAGES: [(&str, Item); 2] = [("docs/known-issues.md", in_full), ("README.md", headline)];
const START: &str = "<!-- known-issues/";
const END: &str = "<!-- end -->";

pub(crate) fn write_lists(shell: &Shell) -> Outcome {
    for (page, item) in PAGES {
        shell.write_file(page, with_lists(shell, page, item)?)?;
    }
    Ok(())
}

pub(crate) fn check_lists(shell: &Shell) -> Outcome {
    for (page, item) in PAGES {
        if shell.read_file(page)? != with_lists(shell, page, item)? {
            return Err(
                format!("{page} differs from docs/known-issues; run `cargo xtask known-issues`").into()
            );
        }
    }
    Ok(())
}

fn with_lists(shell: &Shell, page: &str, item: Item) -> Outcome<String> {
    let text = shell.read_file(page)?;
    let mut pieces = text.split(START);
    let mut made = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let unclosed = || format!("{page} has a list without {END}");
        let (folder, rest) = piece.split_once(" -->").ok_or_else(unclosed)?;
        let (_, after) = rest.split_once(END).ok_or_else(unclosed)?;
        made += &format!("{START}{folder} -->\n");
        for file in shell.read_dir(format!("docs/known-issues/{folder}"))? {
            let unfit = || format!("{} must begin with a sentence in bold", file.display());
            made += &item(&shell.read_file(&file)?).ok_or_else(unfit)?;
        }
        made += END;
        made += after;
    }
    Ok(made)
}

/// The whole text, for a page in `docs`.
fn in_full(bug: &str) -> Option<String> {
    let text = bug.trim_end().replace("](../../", "](").replace('\n', "\n  ");
    bug.starts_with("**").then(|| format!("- {text}\n\n"))
}

/// The first sentence, for a page at the top of the repository.
fn headline(bug: &str) -> Option<String> {
    let (sentence, _) = bug.strip_prefix("**")?.split_once("**")?;
    let sentence = sentence.replace("](../../../", "](").replace("](../../", "](docs/");
    Some(format!("- {}.\n", sentence.trim_end_matches(['.', ','])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_follows_its_folder_and_its_links_lead_from_the_page() {
        let shell = Shell::new().unwrap();
        let root = shell.create_temp_dir().unwrap();
        shell.change_dir(root.path());
        for (page, _) in PAGES {
            shell
                .write_file(page, "Before\n<!-- known-issues/hangs -->\n- Cured.\n<!-- end -->\nAfter\n")
                .unwrap();
        }
        let bug = "**It [hangs](../../a.md),** at [times](../../../journal/b.md).\nTest: none.\n";
        shell.write_file("docs/known-issues/hangs/01-it-hangs.md", bug).unwrap();
        assert!(check_lists(&shell).is_err());

        write_lists(&shell).unwrap();

        check_lists(&shell).unwrap();
        let list = |items| format!("Before\n<!-- known-issues/hangs -->\n{items}<!-- end -->\nAfter\n");
        assert_eq!(shell.read_file("README.md").unwrap(), list("- It [hangs](docs/a.md).\n"));
        assert_eq!(
            shell.read_file("docs/known-issues.md").unwrap(),
            list("- **It [hangs](a.md),** at [times](../journal/b.md).\n  Test: none.\n\n")
        );
    }
}
