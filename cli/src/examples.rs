//! Makes every command's help end in an example. A command that defines no `after_help` of its own gets the first
//! matching line of `examples.txt`.

use clap::Command;

const EXAMPLES: &str = include_str!("examples.txt");

/// `path` is what is typed to reach the command, such as `paddock disk`.
pub(crate) fn add(command: Command, path: &str) -> Command {
    let example = EXAMPLES.lines().find(|line| format!("{line} ").starts_with(&format!("{path} ")));
    let command = match example {
        Some(example) if command.get_after_help().is_none() => {
            command.after_help(format!("Example:\n  {example}"))
        }
        _ => command,
    };
    command.mut_subcommands(|child| {
        let path = format!("{path} {}", child.get_name());
        add(child, &path)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_has_an_example_and_each_in_the_list_is_accepted() {
        let mut commands = vec![crate::definition()];
        while let Some(command) = commands.pop() {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            assert!(help.contains("Example"), "{} has no example", command.get_name());
            commands.extend(command.get_subcommands().filter(|child| !child.is_hide_set()).cloned());
        }
        for example in EXAMPLES.lines() {
            let parsed = crate::definition().try_get_matches_from(shell_words::split(example).unwrap());
            parsed.unwrap_or_else(|error| panic!("{example}: {error}"));
        }
    }
}
