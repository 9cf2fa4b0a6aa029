//! Rolls a loaded cluster from an earlier commit's program to this tree's, as the operator's guide says.
//!
//! The test suite has only one program, so it checks the formats' gate. This checks the encodings.
//! A format may change until its release, so an earlier commit with an unfinished one fails here.

use std::error::Error;
use std::io::read_to_string;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use xshell::{Shell, cmd};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

#[derive(clap::Args)]
pub(crate) struct Upgrade {
    /// A release (or a commit with the same encodings) to build, or the path of a `paddock` that is built already
    earlier: String,
    /// Upgrade to this `paddock`, such as a release build, and not to a debug build of this tree
    #[arg(long, value_name = "PROGRAM")]
    to: Option<PathBuf>,
    /// How long the load runs. The nodes must roll within half of it
    #[arg(long, default_value = "90s", value_name = "TIME", value_parser = humantime::parse_duration)]
    duration: Duration,
}

/// A cluster whose processes all run the file `paddock` in its folder, like hosts with a package.
struct Site<'a> {
    shell: &'a Shell,
    dir: PathBuf,
    paddock: PathBuf,
}

/// A checked load, which ends with its owner.
struct Load(Child);

impl Upgrade {
    pub(crate) fn run(&self, shell: &Shell) -> Outcome {
        let target =
            shell.current_dir().join(shell.var("CARGO_TARGET_DIR").unwrap_or_else(|_| "target".into()));
        let old = self.build_earlier(shell, &target)?;
        let new = match &self.to {
            Some(program) => program.canonicalize()?,
            None => {
                cmd!(shell, "cargo build --locked --workspace --bin paddock").run()?;
                target.join("debug/paddock")
            }
        };

        let scratch = shell.create_temp_dir()?;
        let site = Site { shell, dir: scratch.path().into(), paddock: scratch.path().join("paddock") };
        let _config = shell.push_env("PADDOCK_CONFIG", site.dir.join("cluster/admin.toml"));
        site.install(&old)?;
        // Ten nodes name their grantors once the format has risen.
        site.dev("up --nodes 10 --gateways 2 --detach")?;
        site.make_disks()?;
        let load =
            |time, disks: &[_]| Load::start(&old, time, disks.iter().map(|&(disk, at)| site.uri(disk, at)));
        let mut throughout = load(self.duration, &[("plain", "g1"), ("clone", "g2")])?;

        // One gateway goes before the nodes and one after, so each program meets the other on both sides. Each has a
        // further load that its own restart does not touch.
        site.install(&new)?;
        site.restart("g1")?;
        let mut at_new = load(self.duration * 3 / 4, &[("at-new", "g1")])?;
        let mut at_old = load(self.duration / 2, &[("at-old", "g2")])?;
        site.roll_nodes()?;
        at_old.check_runs()?;
        let stall_at_old = at_old.finish()?;
        site.restart("g2")?;
        site.await_rise()?;
        // An operator's machine, or a driver, may be upgraded last.
        for line in ["status", "disk snapshot clone late", "disk list"] {
            let words = line.split(' ');
            cmd!(shell, "{old} {words...}").run()?;
        }
        at_new.check_runs().and_then(|()| throughout.check_runs())?;
        let (stall_at_new, stall_with_restarts) = (at_new.finish()?, throughout.finish()?);

        site.check_restart()?;
        eprintln!("upgraded from {} with no error", self.earlier);
        eprintln!(
            "the longest stall, apart from each gateway's restart: {:.0} ms",
            stall_at_old.max(stall_at_new)
        );
        eprintln!("  at the old gateway, while the nodes rolled: {stall_at_old:.0} ms");
        eprintln!("  at the new gateway, until after the format had risen: {stall_at_new:.0} ms");
        eprintln!("with those restarts: {stall_with_restarts:.0} ms");
        Ok(())
    }

    fn build_earlier(&self, shell: &Shell, target: &Path) -> Outcome<PathBuf> {
        let earlier = &self.earlier;
        if Path::new(earlier).is_file() {
            return Ok(Path::new(earlier).canonicalize()?);
        }
        let (source, build) = (shell.create_temp_dir()?, target.join("earlier"));
        let (source, archive) = (source.path(), cmd!(shell, "git archive {earlier}").output()?.stdout);
        cmd!(shell, "tar --extract --touch --directory {source}").stdin(archive).run()?;
        let _inside = shell.push_dir(source);
        cmd!(shell, "cargo build --locked --bin paddock --target-dir {build}").run()?;
        Ok(build.join("debug/paddock"))
    }
}

impl Site<'_> {
    /// Running processes keep the file that they started from.
    fn install(&self, program: &Path) -> xshell::Result<()> {
        self.shell.remove_path(&self.paddock)?;
        self.shell.copy_file(program, &self.paddock)
    }

    /// Some plain disks, and a clone of a snapshot that has data.
    fn make_disks(&self) -> Outcome {
        let dir = self.dir.display();
        self.shell.write_file(self.dir.join("image"), "a snapshot's line\n".repeat(1 << 20))?;
        self.run(&format!("disk import --raw {dir}/image base"))?;
        self.run("disk snapshot base clean").and_then(|()| self.run("disk clone base@clean clone"))?;
        Ok(["plain", "at-old", "at-new"]
            .iter()
            .try_for_each(|disk| self.run(&format!("disk create {disk} 64M")))?)
    }

    fn uri(&self, disk: &str, gateway: &str) -> String {
        format!("nbd+unix:///{disk}?socket={}/cluster/{gateway}/nbd.sock", self.dir.display())
    }

    fn restart(&self, name: &str) -> xshell::Result<()> {
        self.dev(&format!("stop {name}")).and_then(|()| self.dev(&format!("start {name}")))
    }

    fn roll_nodes(&self) -> Outcome {
        let (paddock, dir) = (&self.paddock, self.dir.join("cluster"));
        let dev = |verb| format!("{} dev {verb} --dir {} {{}}", paddock.display(), dir.display());
        let restart = format!("{} && {}", dev("stop"), dev("start"));
        cmd!(self.shell, "{paddock} maintenance roll --exec {restart}").run()?;
        Ok(self.run("status")?)
    }

    fn await_rise(&self) -> Outcome {
        let paddock = &self.paddock;
        self.run("wait")?;
        for _ in 0..100 {
            if !cmd!(self.shell, "{paddock} status").quiet().read()?.contains("UPGRADING") {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        Err("the format has not risen".into())
    }

    /// What both programs wrote must be readable from cold, and the format must have risen.
    fn check_restart(&self) -> Outcome {
        self.dev("down").and_then(|()| self.dev("up --detach"))?;
        self.run(&format!("disk export base@clean {}/copy", self.dir.display()))?;
        let (paddock, dir) = (&self.paddock, &self.dir);
        cmd!(self.shell, "cmp {dir}/image {dir}/copy").run()?;
        self.run("wait")?;
        let status = cmd!(self.shell, "{paddock} status").read()?;
        if status.contains("UPGRADING") { Err(status.into()) } else { Ok(()) }
    }

    fn dev(&self, line: &str) -> xshell::Result<()> {
        self.run(&format!("dev {line} --dir {}/cluster", self.dir.display()))
    }

    fn run(&self, line: &str) -> xshell::Result<()> {
        let (paddock, words) = (&self.paddock, line.split_whitespace());
        cmd!(self.shell, "{paddock} {words...}").run()
    }
}

impl Load {
    fn start(program: &Path, duration: Duration, uris: impl Iterator<Item = String>) -> Outcome<Self> {
        let mut verify = Command::new(program);
        verify.args(["verify", "--json", "--yes", "--reconnect", "--rate", "1000", "--duration"]);
        Ok(Self(verify.arg(format!("{}ms", duration.as_millis())).args(uris).stdout(Stdio::piped()).spawn()?))
    }

    fn check_runs(&mut self) -> Outcome {
        match self.0.try_wait()? {
            None => Ok(()),
            Some(_) => self
                .finish()
                .and(Err("a load ended before its part of the upgrade; give a longer --duration".into())),
        }
    }

    /// Returns the longest stall in milliseconds.
    fn finish(&mut self) -> Outcome<f64> {
        let report = read_to_string(self.0.stdout.take().expect("a load finishes once"))?;
        if !self.0.wait()?.success() {
            return Err(format!("a load met an error or a wrong answer: {report}").into());
        }
        let stall = serde_json::from_str::<serde_json::Value>(&report)?["load"]["longest_stall_ms"].as_f64();
        Ok(stall.ok_or_else(|| format!("a load has not reported its longest stall: {report}"))?)
    }
}

impl Drop for Site<'_> {
    fn drop(&mut self) {
        _ = self.dev("down");
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
