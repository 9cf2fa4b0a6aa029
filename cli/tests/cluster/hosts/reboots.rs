//! A roll over hosts that each have a boot id of their own.

use std::fs;
use std::process::{Command, Stdio};

use super::Site;
use crate::maintenance::assert_waits_for;
use crate::rig::{Background, PADDOCK, until};

impl Site {
    fn restart_in_boot(&mut self, name: &str, boot_id: &str) {
        self.stop(name);
        self.start_in_boot(name, boot_id);
    }

    fn start_in_boot(&mut self, name: &str, boot_id: &str) {
        self.launch_in_boot(name, boot_id, 0);
        self.run("wait --timeout 120s");
    }

    /// Starts the node in namespaces in which the kernel seems to have this boot id, and so many more seconds of uptime.
    pub(super) fn launch_in_boot(&mut self, name: &str, boot_id: &str, added_uptime: u32) {
        fs::write(self.path(&format!("{name}/boot_id")), boot_id).unwrap();
        let script = format!(
            "mount --bind {name}/boot_id /proc/sys/kernel/random/boot_id && exec \"$0\" node run {name}/node.toml"
        );
        let mut command = Command::new("unshare");
        if added_uptime > 0 {
            command.args(["--time", &format!("--boottime={added_uptime}")]);
        }
        command.args(["--mount", "sh", "-c", &script, PADDOCK]).current_dir(self.path(""));
        self.start_with(name, command);
    }

    /// A roll whose command only notes the request, like `systemctl reboot --no-block`.
    fn roll(&self, options: &str) -> Command {
        let mut roll = self.command(&format!("maintenance roll {options} --exec"));
        roll.arg("echo {} >> asked").stderr(Stdio::null());
        roll
    }

    fn await_command(&self, node: &str) {
        crate::maintenance::await_command(&self.path("n1/admin.toml"), node);
    }

    fn asked(&self) -> String {
        fs::read_to_string(self.path("asked")).unwrap_or_default().replace('\n', " ")
    }
}

#[test]
fn as_root_a_roll_does_not_take_a_restart_of_the_process_for_its_host_s_reboot() {
    let mut site = Site::with_nodes(3);
    site.restart_in_boot("n1", "first");
    site.restart_in_boot("n2", "another host's");
    let first = Background::spawn(&mut site.roll(""));
    site.await_command("n1");
    site.restart_in_boot("n1", "first");
    drop(first);

    // With its time limit, a resumed roll has looked at the wave for certain.
    assert_waits_for("n1", &mut site.roll("--timeout 1s"));
    assert_eq!(site.asked(), "n1 ", "the next zone was rebooted before n1 was");

    site.restart_in_boot("n1", "second");
    let second = Background::spawn(&mut site.roll(""));
    site.await_command("n2");
    assert_eq!(site.asked(), "n1 n2 ");
    drop(second);

    site.restart_in_boot("n2", "another host's");
    let _third = Background::spawn(&mut site.roll("--no-reboot"));
    until("a restart is enough", || site.asked() == "n1 n2 n3 ");
}

#[test]
fn as_root_a_roll_waits_for_the_reboot_of_a_host_whose_node_was_away_when_its_command_ran() {
    let mut site = Site::with_nodes(3);
    site.restart_in_boot("n1", "first");
    site.refusal("", "maintenance roll --exec false");
    site.stop("n1");
    until("n1 is away", || site.status().nodes.away == 1);
    let resumed = Background::spawn(&mut site.roll("--yes"));
    site.await_command("n1");
    drop(resumed);
    site.start_in_boot("n1", "first");

    assert_waits_for("n1", &mut site.roll("--timeout 1s"));
    assert_eq!(site.asked(), "n1 ", "the next zone was rebooted before n1 was");
}
