//! Refuses `-` wherever a command takes only a path. Other programs read it as standard input or output, so a script that
//! gives it would otherwise make or read a file of that name.

use std::any::TypeId;
use std::path::PathBuf;

use clap::Command;
use clap::builder::{PathBufValueParser, TypedValueParser};

pub(crate) fn refuse_dash(command: Command) -> Command {
    let check = |path: PathBuf| match path.as_os_str() == "-" {
        true => Err("standard input and output are not supported here; for a file of that name, write ./-"),
        false => Ok(path),
    };
    let command = command.mut_args(|argument| {
        let is_path = argument.get_value_parser().type_id() == TypeId::of::<PathBuf>();
        if is_path { argument.value_parser(PathBufValueParser::new().try_map(check)) } else { argument }
    });
    command.mut_subcommands(refuse_dash)
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_command_takes_a_dash_for_a_path() {
        for line in [
            "disk import image vm --socket -",
            "credential issue node n1 -",
            "credential show -",
            "maintenance roll --exec true --progress -",
            "generate man -",
            "inspect -",
            "status --config -",
        ] {
            let parse =
                |line: &str| crate::definition().try_get_matches_from(format!("paddock {line}").split(' '));
            assert!(parse(line).unwrap_err().to_string().contains("standard input and output"), "{line}");
            let literal = Vec::from_iter(line.split(' ').map(|word| if word == "-" { "./-" } else { word }));
            parse(&literal.join(" ")).unwrap();
        }
    }
}
